# Changed tests

The independent test review read every change to an existing test from 421ee0a to 9a4d74c, and two earlier ones. It wrote none of them.

## Looser, and now tightened

| Test | Finding | Now |
|---|---|---|
| `test_loss_of_both_members_is_an_error_and_a_resume_works` (57dbf3e) | On 022d613 the resume was silent for 19.1 s, against the 10 s promise, so refusals are right. But three were allowed, and two occur | At most two refusals, and the token within 20 s (19.2 s) |
| `test_stalled_generation_gives_an_error_before_ten_seconds` (57dbf3e, 1fd73f1) | The error's limit is unchanged. The generation now outlives the error by design, but the test waited for its token, and so tested no timeout | It stops at its token, or after 300 s without one. Saved tokens are counted |
| `test_abandoned_rebuild_stops_at_its_token_or_its_timeout` (1fd73f1) | Both cases got 309 s | The case with a token has 24 s again |
| `FaultRun._find_leaks` (93a7af5) | A refill of weights is no leak, but the first 60 s extension required no progress | Every extension does |

## Looser, for a reason

- The growth from one etcd host to three (cf1b64a) tests a refusal that loses nothing. The expected failure asked for a start, which is still impossible.
- A backup of 022d613 (a92dc3f) replays under `model-DIGEST`, because it does not hold the model's name. The tokens are still compared.
- Harness calls to etcd have longer timeouts or retries (cf1b64a). No promise is measured by them, and a refusal is not retried.

## As strict, or stricter

- The relay tests (0c8bd8b) keep every assertion and tolerance. They exclude only the detection of pauses, which is not their subject.
- The disk and launcher tests (cf1b64a) end their faults after the damage instead of on a timer. The outvote test also asserts that both stale members wait.
- `test_store_identity.py` and `test_shutdown.py` cover all four cases of `test_returning_disks.py`. The snapshot test requires the newest snapshot.
- `test_resume_leaves_a_partitioned_fixed_lane` (4e33673) has the same limits without probes, and a new test has the probes. The readiness count is unchanged.
- The simulated clients pass `elapsed_s` (18477b8), as the HTTP API does. A test on sockets covers that, and the 10 s limits are unchanged.
- The garbage test (e56add1) counts one backup, and still requires that all rows expire. The slow-link test (8fd8bb6) keeps its 2 Mbit/s case.
- The tests of `stop` (4bc5784) and of a grammar's replay (3dc830f) asserted the bugs. Their replacements assert exact results.
- The other expected failures that now pass kept their workloads and limits, or gained cases.

## Replaced by its opposite

`test_persistent_congestion_ends_prefills_and_keeps_decoding` required that four of six admitted prompts end, which is bug 311's symptom and no promise.
Its replacement, `test_persistent_congestion_refuses_new_prompts_and_ends_no_stream`, is as strict. It has the same load, lateness and 17 s, and requires that no admitted stream ends and a new one is refused.
In a further 15 s, all six prefills advanced by 440 to 1,136 positions, and the decoding stream's longest gap was 0.12 s.
The simulated lateness does not depend on the load, so neither test shows that real hosts leave congestion.

## Races removed

These were found by reading. None was seen to fail.

- `test_copy_of_a_disk_is_not_concurrent...` needed previous data, which a member that restarts during an election may not have. A write now puts it behind.
- `test_restart_keeps_the_previous_data...` had the same race, and now waits for that election. Its assertions are unchanged.
- `test_move_of_two_members...` could query the first member before it had replayed its log.
- `test_http_1_0_stream_is_reset_only...` waits for the reset on its own socket, not in the host's changing socket table.
- `test_gateway_closes_the_connection_of_a_stalled_reader` waits for the handler's end, and reserves the port that must refuse connections.
- `test_foreign_external_store...` retries calls to etcd that time out.
- `audit/disks.py` copied the directories of running nodes, whose temporary files can vanish. It now skips those, and fails if a store restarts during its copy.

## Second review

- `test_old_disk_accepts_no_loss_for_a_finished_restore` (4973558) is as strict. The host's identity is still compared whole. The store's is compared in both fields that the store keeps, and the new `version_before_id` must be unset there.
- `test_restart_keeps_the_previous_data...` (9a4d74c) is as strict. It only waits for the two peers to serve, which its first assertion always required. Its faults and assertions are unchanged.

The second reviewer changed these. A third reader found the first as strict, and the next section has the other two:

- `test_only_a_repeat_that_generates_renews...` expects exactly 8 renewals instead of 1, because each of 7 generations now renews choice 0. A replay must still add none.
- `test_accepted_loss_returns_to_the_old_disk_with_its_restore` has the third host answer too, because its mock store cannot start the generation that an omitted host now needs.
- `wait_for_peer_port` in `test_etcd_faults.py` waits for the complete member list, so that the two starters in lockstep get the same reply.

## Review of 3bc7a26 to f3af8f4

The independent review read every change to an existing test or helper in that range, and the last two above. It wrote none of them.
No fault test's workload or seed was changed, and `audit/` is unchanged. The tightened versions are the review's own, and nobody else has read them.

### Looser, and now tightened

| Test | Finding | Now |
|---|---|---|
| `test_finished_layers_are_not_computed_again...` | Counting computed chunks is right, and fails without the renewal of leases (31 chunks instead of 25). But any number of chunks could be sent again | It also compares the sent chunks. Only the awaited one is repeated, once |
| `test_stations_without_keys_report_only_a_shortage` | It replaced "no messages" by their types, at any rate and for any duration | One report per round, from the waiting station, and none after the refusals. A report at every tick fails (23 instead of at most 5) |
| Every test on real processes | A scheduler's exception used to stop its station, and is now only logged. The filter in `mesh_cluster.py` raises it again, but only in the test's own process | `RunningCluster` fails at the end of its `with` block if its log has that error. `audit/` does not read the log |
| `test_accepted_loss_returns_to_the_old_disk_with_its_restore` (15d57ce) | Its assertions are unchanged, but with the third host answering, it no longer covered a restore with an omitted host | `..._while_a_host_is_omitted` has that case on a real store, and passes |

### Changed with the behavior

`test_prefill_of_a_reconnected_client_stops...` required that a prefill of 100 s without a client runs to its token, which the seeds' leak check forbids.
It now has 40 s, and its limit for the stop fell from 301 s to 41 s. No promise names either figure. `test_returning_client_finishes_a_prefill_that_each_stop_discards` shows that a returning client still gets the token of a longer prefill.

### As strict, or stricter

- `wait_for_peer_port` (15d57ce) waits for a precondition, within the same 60 s. The lockstep and its assertions are unchanged, and `test_empty_member_waits_while_the_source_replays_its_log` covers the time before.
- `test_members_start_after_a_stop_just_after_a_new_generation` has real members instead of fixed reports, also reads the data, and has two more cases. Both original cases fail without `recover_generation`.
- `test_abandoned_prefill_ends_within_the_leak_check_of_the_seeds` only lost its `xfail` mark.
- `test_bands_on_slow_links_stall_no_admitted_stream[0.5]` has only a new reason. It still fails with `generation_stalled`.
- `test_etcd_disk_does_not_record_the_generation...` gives its mock a witness of the same generation. So the case of generation 0 still depends on the rule that it tests, and `test_member_logs.py` covers a generation without a witness.
- `extract_archive` writes the same bytes and file modes. The archives have no links, and the product reads no modification time.
- `find_source` passes a mock as the disk, and `FakeStation` has two flags whose defaults give the earlier behavior.

### A race that was seen

`test_a_schema_that_cannot_be_enforced_is_refused` failed once at a load average above 200. It tests a limit of 0.25 s of CPU time, and the wall-clock timeout of 3 s came first.
With 20 busy processes on its core, both such cases failed. They pass with a timeout of 60 s, which `test_grammar_process.py` already had. The CPU limit and the expected errors are unchanged.

## Review of f3af8f4 to 9069542

A second independent review read every change to an existing test or helper in that range, and wrote none of them.
No fault test's workload or seed was changed. [A third review](#review-of-ced5d73) has read its own changes.

### Looser, and now tightened

| Test | Finding | Now |
|---|---|---|
| `test_omitted_member_changes_nothing_at_its_return_and_rejoins`, and `..._that_has_rejoined_before_...` | The member is now excluded instead of removed, so it rightly no longer exits by itself. But the test bypassed `HostStore` for the kill, and checked the other two processes only at the instant of the step-down | `HostStore.admit_members` must kill it. The data is also read before the kill, and the other two processes must outlive the rejoin |
| `test_second_move_waits_while_the_source_replays_the_first` | It accepted any other reason for 60 s, in case of a timeout. By the code, no call that can report one precedes that reason, because `/members` is patched | The first reason must name the address again. The retry of the set-up call stays |
| `test_member_does_not_start_before_it_has_compared_a_second_disk` | It called only `_request_reports`, which decides no start | It calls `_prepare_start` |

No test covers the launchers' exchange of the required certificate names, or `LocalHost.kill_process`. Only [the rerun on real hosts](bugs/rejoined-member-overwrites-store.md) did.

### As strict, or stricter

- The first review's changes only add assertions: `test_finished_layers_are_not_computed_again...`, `test_stations_without_keys_report_only_a_shortage`, `RunningCluster.__exit__`, and `test_exception_in_a_pass...`, which ties that helper's text to the real log line.
- `test_a_schema_that_cannot_be_enforced_is_refused` has the same CPU limit and errors. The longer wall-clock timeout raises another exception, so it could never make a case pass.
- `test_running_host_uses_a_later_generation...` injects no delay, and still requires both refusals with a call timeout of 30 s.
- The two expected failures in `test_foreign_stores.py` now name their exception.
- `list_members` retries a read. `find_source` passes the reports that `_find_source` used to request.
- `start_without_third_member` has the same faults by default. Its own certificate for the restarted host is what the exclusion needs.

### Races, found by reading

- With `restarted_count=1`, store-1 could lack the last confirmed write when the leader was paused, and the launcher would rightly refuse the stale store. It now serves a read before the pause.
- `test_full_store_does_not_delay_the_decision...` had one attempt at its store calls. It now retries a timeout, as `start_host` does. A full store is not retried.

Two background runs timed out in `move_leadership`, in the same second. Their shell had exited while `copy_disk` paused store-0, and a paused child then dies of SIGHUP, as a run with `sleep` confirmed. Keep the shell of such a run open.

## Review of ced5d73

A third review, which wrote none of that commit, found every changed test as strict as before or stricter, and corrected nothing. None of the four files exists in 022d613.
Each test below passes, and failed when the product was changed as listed.

| Test | Verdict | Fails without |
|---|---|---|
| `test_full_store_does_not_delay_the_decision...` | Same assertion. `StoreFullError` is a refusal, which is not retried | The suppression of that error in `_apply_decision` |
| `test_second_move_waits_while_the_source_replays_the_first` | Stricter: the first reason counts | The check of `proposed_peer_urls` |
| `test_member_does_not_start_before_it_has_compared_a_second_disk` | Stricter: the same error, from the function that decides the start | The limit of one omitted member |
| `test_omitted_member_changes_nothing_at_its_return_and_rejoins[wiped]` | Stricter: all assertions remain, with three more | The kill in `admit_members`, or the certificate fence |
| `..._that_has_rejoined_before_...` | The same helper | The certificate fence |

The added read with `restarted_count=1` only establishes that the kept disk is current. The faults and their order are unchanged.

## Review of 5b1d8bf, f811f7f, 6871791 and 1fef41b

Two testers who wrote none of these commits read their test changes. No timeout, limit or seed changed.

| Test | Verdict |
|---|---|
| The two tests of a member's removal | Deleted with the code that they tested |
| Two expected failures, now `test_omission_confirms_no_write...` | Stricter on the fences. Its workload is now a refusal and a full restart, and it checks the refusal by its reason, not by a write |
| `test_store_choice` | Narrower: only one store has had a restore, so it missed [a regression](bugs/old-disk-after-second-restore.md), which now has its own case |
| `test_finished_layers_are_not_computed_again_while_a_later_one_is_slow` | Stricter: no duplicate chunk instead of one. Another test now asserts that the plan is repeated |
| The other changed tests | As strict or stricter |

`test_stream_keeps_a_blocked_seat_near_the_end_of_a_long_copy` did not change, but passes with `_has_time_to_move` disabled, also before 1fef41b. So it does not test that guard. This is not corrected.
The mock that 3e6c2c3 made stricter had no second review.

## Store ids

The author of [the change](store-id.md) wrote this list. No timeout, limit or seed changed.

| Tests | Change |
|---|---|
| The files `test_omitted_host`, `test_omitted_member`, `test_full_store_start`, `test_store_identity`, `test_upgraded_store` and `test_foreign_stores`, the earlier `test_host_store`, and the cases of generations, omissions and learners in `test_member_start`, `test_member_logs`, `test_etcd_faults`, `test_embedded_store` and `test_shutdown` | Deleted with the mechanisms that they tested |
| The three expected failures of foreign and earlier directories | `test_agreement` crosses those directories, and `test_store_migration` has the one without an id |
| The two of an omitted host | No start omits one. `test_returning_hosts` replaces a host, and lets it return with another store |
| The one of a learner | That member list is refused, and `test_released_data` exports and restores it |
| Three tests of etcd logs that are all old | The same message, as an error instead of a wait |
| The tests of a restore in place | Replaced by `test_initialization` and `test_exports` |
| `test_cluster_replays_and_continues_the_old_streams`, `test_aborted_preload_invalidates_the_previous_one` | Their constructed stores gained the two control keys that every release wrote |

## Review of 49eef28 to 91010f5

The independent review read every changed or deleted test in that range, and wrote none of them. `audit/` is unchanged, and no remaining fault test has another limit, timing or seed.
Generations, omitted hosts, learners, restores in place and the release of an `Idempotency-Key` are gone by design. Most other changes only rename. Nobody else has read the tests below.

| No longer guarded, or looser | Now |
|---|---|
| A restore keeps the epoch counter | [A regression](bugs/second-restore-reuses-epochs.md), since fixed |
| The fence against an earlier store's or a replaced host's processes | `test_store_isolation` tries their certificates on a real member. It fails if the keys omit the id |
| A start refuses an unused or partly restored store | The same file has three cases, which fail without the check |
| Another store's files stay unopened and unchanged. `test_agreement` has no files, and applies `--store-id` itself | The same file has 12 combinations of real directories, with and without the option, and a foreign `store-0`. It fails if the directory's id overrides the option |
| A restore waits for a full store | A test with a mock, which fails without the retry. No test restores into a real full etcd |
| A rolled-back etcd refuses reads and writes | Again in `test_rollback_of_every_disk_is_refused`, which also checks that nothing was written |
| A deployed model outlasts the loss of its source and the store together. `test_rollout_hosts` now keeps the source during the restore | A third case of `test_deployed_model_continues` |
| `test_moved_members` called the check directly | It creates the `HostStore`, and fails if that omits the check |
| A released directory's witness is read; a grammar has the quoted key | Both are asserted again |

| Former expected failure | Equivalent |
|---|---|
| A foreign directory at the upgrade | It covered only the migration. `test_store_isolation` has the original three hosts, and requires the exit |
| Most hosts have the earlier store | `test_agreement` requires the exit |
| One earlier directory after a restore | It counts as empty only with `--store-id`, and otherwise stops the start, by design |
| A full store outranks an omitted host | It had none. The fence needs no write, and is now tested, though not on a full store |
| A learner blocks a voter | A refusal by design, followed by an export with every stream |
| A host is lost after the first member has started | It had none. The same faults are now followed by the host's replacement, and a read |

## Prefill pipelines

The [independent tester](pipeline-check.md) read the changes to the band and fault tests from 33887d5 to fbaf4fe. It ran the earlier workloads on the new code, and removed eight guards, one at a time, to see whether a test fails.

| Test | Finding | On fbaf4fe |
|---|---|---|
| `test_last_report_of_a_dropped_worker_does_not_end_its_layers_rebuild` | Weaker: without the check of the report's sender, it failed on 33887d5 and now passes | The added test in `test_stops` also passed without the check, on 0f43158. The later `test_only_a_holders_last_report_ends_a_layers_rebuild` fails without it |
| `test_further_streams_wait_until_the_moved_ones_decode` | Weaker: 6 streams instead of 7, because one band of 9 planes no longer seats the seventh (09f23db) | It stays at 6, which still exceeds the limit of 4 moves. [The seventh seat](token-tail.md#the-seat-that-this-costs) pushed a lane off the planned links |
| `test_lost_layer_computes_only_the_rows_of_finished_positions` | Weaker, although its workload is unchanged: it passed when the layer computed all its tasks | A new test fails then |
| `test_late_reports_cause_no_duplicate_chunk` | Weaker: its workers were fixed after a failure | Reverted |
| `test_running_prompts_spread_over_the_boards_that_return` | Weaker: three times the tokens, and four reviews instead of one | Restored. It starts on a subset of the remaining boards instead of all |
| `test_lost_earlier_worker_costs_only_the_rows_that_were_not_copied` | Narrower: the layer is forced onto one worker | A new test has two stops |
| The tests of how often workers change, and of the stations' joint offer | Deleted without replacement | Replaced. Transfers without a cost now fail a test |
| The test of one search per scheduler event | It missed the layout's search | It has both |
| The seeds' required situations | They lost one and gained none | They include lost stops, first stops and schedulers |
| `test_prompt_limits` | A backlogged key's station is offered more than 0 slots, instead of exactly 1 | Unchanged |
| `test_layer_after_a_rebuilt_one_can_be_lost_too` | 301 tokens instead of 151, with which no second layer is rebuilt | Unchanged. It fails if deferred chunks are dropped |
| Two tests of `test_open_stalls`, and two that now withhold rows | Their set-ups changed to reach the fault | The same faults, timeouts and assertions |

`test_lost_layer_precedes_other_prompts_on_its_new_worker` passes without that priority, also on 33887d5. The other changed tests are as strict.

### A set-up that no longer reached its situation

`test_resume_uses_a_stopped_rebuild_that_included_unsaved_tokens` failed on 0f43158. It waits for a station's report of a finished job that is still open, and then stops the stream.
Since the [rows follow the last chunk](first-pass.md), that state lasts 12 ms in the simulator, and ends before the station sends a report. The rebuild itself finishes 2.4 s after the kill, within the 6 s.

The test now drops the lane's `RowsReply` messages during that wait. Its faults, timeouts, workload and assertions are unchanged. Both cases fail without the limit to the saved tokens in `KvReplicaSet`.
Nobody but its author has read this change.

### A wait that did not wait

`test_copy_of_a_disk_is_not_concurrent...` failed on 0f43158 with `etcd.previous` in the copy. It waited for any call of `delete_previous_data`, and the member's own start makes one in `deactivate_data`.
So it passed only if the maintainer's call had begun before the member served. In a trace that call came 0.4 s later, and the test failed in 4 of 4 runs alone.

Since 371e765 it waits for the call with the inode of that member's previous data. A second reader found it as strict: the fault, the delay and the assertion are unchanged, and it fails without `wait_for_maintenance_thread` in `copy_disk`.
As before, a deletion that ends before the member serves would leave nothing to test.

### Tokens in packs

Since [packs](store-throughput.md), a finished stream has no token keys. [A later review](#review-from-10dc27c) restored what some of these changes had lost.

| Test | Change |
| --- | --- |
| Those that count saved tokens, and the check that a sent token is saved | They count the tokens in packs too |
| `test_delete_ends_the_stream_everywhere` | The saved tokens must not change after the `DELETE`, instead of the keys, which the packing changes |
| Three tests of damaged token keys | They run without packs. A flipped bit in a pack and a missing pack are new cases |
| Two tests that count the tokens that resumes read | Their tokens are too large for packs. A resume reads a pack whole |
| `test_streams_are_retained_across_a_restart_then_swept_in_batches` | Three batches and two streams as before, which is now 194 streams |

## Review from 10dc27c

An independent reviewer read every change to an existing test or helper, with those for packs above, and wrote none of them. No test file was deleted.

### Weaker than before, and restored

| Test | What the change had lost | Now |
| --- | --- | --- |
| `test_streams_replay.py`, four tests | Their tokens were made too large for packs, so nothing bounded the reads of an ordinary reply | Both forms run. The bounds for keys are unchanged. Those for packs are wider by design: a resume reads one pack of up to 1,000 tokens, where it read 2 tokens |
| `test_unreadable_stream_is_refused`, `test_damaged_token_before_starting_after_…` | Packs were turned off | Both forms run, with a missing, a moved and a damaged pack |
| `test_delete_ends_the_stream_everywhere` | It compared only token keys after the DELETE, instead of all keys | It compares all keys, except the packing and the two keys of the settlement, which may follow |
| `test_stations_together_are_offered_the_prompts_that_reach_the_limit` | Deleted with the offers' role. Its successors reach only the limit of the count, not that of the wait | `test_burst_on_slow_boards_is_admitted_up_to_the_maximum_wait`, on the same shell and prompts |
| `test_many_keys_with_one_prompt_each_…` | It reached only the limit of the count | It reaches both limits |
| `MeshCluster` | It turned `service.kv_replica` off, so the seeds and most tests skipped the default | It uses the default. Only `test_late_replies_make_no_holder_a_suspect` keeps it off: with replicas its pause causes no restart, for a reason that was not examined |

Nobody else has read the restored tests. None exposed a product fault. One behavior has changed: a burst of 64-token prompts is admitted up to 22 s of work (simulated), which is `MAX_WAIT_S`
plus their deadline, where the offers stopped at 15 s. Both figures use the idle pipelines' speed, which that burst's own slots then reduce from 26.5 to 12.5.

### Changed, and accepted

| Test | Change | Verdict |
| --- | --- | --- |
| `test_blocked_seats.py`, two long copies | A fixture ignores the prefix's holders | Needed: without it no long copy occurs, and only the preconditions fail (run). Limits and workload are unchanged |
| `test_recomputation_of_a_cached_prefix_is_progress` | Pages are not shared | Needed: without it nothing is recomputed, and only that assertion fails (run) |
| `test_restarted_mirror_is_refilled` | It looks for mirrors only in the lane's band | As strict: a replica's runs are not mirrors |
| `test_failure_in_a_group_revises_every_lane_of_the_band` | The second lane starts at column 4 instead of 3 | As strict: it fails without `_update_revision` (run). At 3, the first lane's slide now displaces that lane, although columns 0 and 1 are free. Whether that is cheaper was not examined |
| `test_model_file_of_another_layout_…` | It adds the first model's catalog instead of the second's | As strict for the file's retention. After band tests, the shared first catalog lists quarters that the second lacks |
| `test_cell_seeds_keep_the_promises_…` | It started at seed 7 instead of 0 for a while | No failure was hidden: seeds 0 to 6 pass (run) |
| The three coverage tests in `test_seeds.py` (25a70be) | Two or three random seeds, then targeted faults | The same situations, promises and random draws. Narrower: on bands the scan also checked 23 random seeds, of which 12 to 25 no longer run interpreted. Only read, not run |
| `test_offer_shrinks_…`, `test_slow_hosts_stretch_the_wait` | Other counts of prompts; not every prompt must get a lane | The scheduler now refuses prompts. The burst tests assert exactly which |
| `test_start_converts_the_drains_of_an_earlier_release_once` | Moved to `test_deployment_change.py` | Stricter: also a restore, and an unknown node |
| `test_format_1_takes_the_rollout_…` | It mocks the state directory's copy of the model | True: the archive of 022d613 has that copy |
| `test_client_resumes_at_another_station_…` | Any other station, instead of the next | The order is now random. A new test checks the rounds and the spread |
| `test_station_without_coverage_…` | 200 instead of 503 | Such a station now serves. The test still checks the state in which no station can |
| `test_every_flipped_bit_is_detected`, `test_missing_entries.py` | Token keys without packs, and a new case for packs | Stricter |
| `test_second_turn_hits_at_another_station_…[bands]` | 4 copies of the rows instead of 2, with the replica | Still an exact count. It is the reviewer's own change |
| `service_tier` in the API and usage tests | No longer a field without effect | `test_service_tiers.py` covers it, and CHANGELOG.md has the upgrade step |
| Invalid faults in `test_workload.py` and `test_launcher.py` | `cut` with nodes is now valid | Other invalid bodies replace it |
| `fault_simulation.py` | 40% of the seeds also cut stations | Stricter. A copied generator leaves the other draws as they were |
| `stream_cluster.py` and its users | Tokens are counted inside packs, and the settler's lease is no stream key | As strict |
| `test_next_turn.py`, `test_prefix_cache.py`, `test_copied_logs.py`, `test_priority_lane_choice.py`, `test_repeated_requests.py` | Five expected failures are removed | Stricter |
| `test_long_contexts.py`, the sweep in `test_streams.py` | Sizes follow the larger context limit and batch | As strict |

The other changes add tests or assertions, or follow a moved name, a new field or a new format version.

### Targeted faults

The three coverage tests of `test_seeds.py` run 2 or 3 random seeds and then at most 6 with [targeted faults](targeted-faults.md), instead of up to 100 random seeds.
They require the same situations and check the same promises. The random seeds' draws are unchanged. Nobody but its author has read this change.

## The reviewer's own changes

A second reader, who wrote none of them, read the diffs of 8ce8486, 01756d4, d61691d and e976117 without running mutations. The restored tests add cases with packs, and keep the earlier bounds without them.
The count of 4 cached copies is exact. `test_late_replies_make_no_holder_a_suspect` keeps its earlier setting, so it does not cover replicas. The scan of targeted seeds ends one seed sooner, and requires the same situations.

## Review from 2c71000

An independent reviewer read every change to an existing test, benchmark or check up to e1442ef, and wrote none of them. No test was deleted, and no scenario's value changed.

### Weaker than before, and restored

| Test or check | What the change had lost | Now |
| --- | --- | --- |
| `test_stalled_streams_wait_for_the_end_of_congestion` (9a3c8b2) | It dropped passes instead of reports, so nothing covered lost reports on congested hosts. The reason was true: they no longer stall a stream (run) | Both faults run, and the restarts are counted: 3 or 6 for passes, none for reports |
| The piece check (10e7f4a) | A sent unit without trailing columns needed no keys and values. No schedule has one | They are part of the bound again |

### Changed, and accepted

| Test or check | Change | Verdict |
| --- | --- | --- |
| `test_group_model.py`, `test_step.py`, `test_qwen_step.py`, `test_piece_check.py` | 32 expert units, deferred units and two column ranges | As strict. The bits are compared for every new cut. The time that separates a right preview from a wrong one omits exactly the columns that are not computed |
| `test_kernels.py`, `test_sampled_streams.py` | 32 shards of the head | The same shares and charges |
| `test_wait_and_request_rate` | Its precondition compares the settled counts, instead of requiring no pending key | The limits are unchanged. A new test covers the removal |
| The verdict (4c5e757) | A `flex` stream may stay `overloaded` | Looser, for that tier and code only, as its documentation says. Both boundaries have a case |
| `find_stalls` (16d19d6) | A fault of a worker excuses every connection of its station | Unchanged for all earlier faults. It cannot see a worker's fault that stalls a sibling, because a history does not name a connection's process |
| `benchmarks.station_load` | The limit of cores applies to each process of every station | It no longer bounds a station's sum, which has its own column |
| Two expected failures, and `control_simulation` | They pass with more cases, and a refusal fails it | Stricter |

The others add tests or follow a new name or field.

### The physics

| Change | Verdict |
| --- | --- |
| Deferred units (10e7f4a) | One violation, fixed by 103da42: a borrowed core could [overlap another pass](piece-check.md). Otherwise every unit, row and piece is charged, and the host's free keys and values are replaced by the received ones |
| More repeated units and shards (e342907), the head that one member finishes (fc8ae1e) | Each member is charged for what it computes |
| Relays with slack (af8575e) | Allowed: the real work overlaps the next link's delay, and no event runs before its time. But lateness has a new meaning. A late relay counts up to 15 ms less, and a punctual one not at all, so figures from before and after are not comparable. Every event that a token waits for counts as before |
| Repeated chunks (30b4d3b) | Each copy has its own link time and loss draw, at every hop. They get no slack, so part of its saving is lost (not measured) |
| A station's workers (16d19d6) | Their packets use the main process's ground links. Only messages inside one station have no delay |

These were read. Only the violation was also run.

### Three failures of the whole suite at 317dd6c

All are simulated and repeatable.

| Test | Cause | Now |
| --- | --- | --- |
| `test_loans_give_the_times_of_the_decoder[pairs-exact]` | A burst arrived exactly at the end of another pass's step. A returned loan ran that end first, and the decoder the burst, so only one of them adopted the lower member's order (a910209) | The decoder also runs the end first. The test is unchanged |
| `test_short_congestion_leaves_no_lasting_limit[1.5-1]` | Its fault starts at the first token, which came 0.16 s earlier. It then ended 56 ms before the station's update that its precondition needs | The fault starts at 1.68 s again. Durations and assertions are unchanged |
| `test_prefill_backlog_counts_lasting_lateness[0.012-60-2-overloaded]` | The test was wrong. It required a refusal, but the backlog fell to its limit only 0.08 s after the request's timeout. On 2c71000 it fails too if the lateness lasts 59.75 or 60.5 s. Now the fleet has 6.5 pipelines instead of 6.0, and admits the request after 2.8 s | `test_prefill_backlog_counts_lateness_through_a_short_calm` has the same faults, prompts and times. The backlog must be over its limit at the request, which must wait while it is. The slowdown must be within one update of the exact average |

That replacement allows either outcome, so only the case without a calm still requires the refusal. It fails with an average over 15 updates (run).

A fourth test failed after 857b60c, which seats no stream beyond the slots of the scheduled links, except priority ones.
`test_every_prompt_has_a_valid_pipeline_while_lanes_take_all_spares_and_return_them` needs 31 streams on 28 such slots, so its last four now have that tier. Its counts and assertions are unchanged.

A maintainer who wrote none of them then read these three changes and 7c51854, and accepts all but one without reserve. **The backlog's replacement is weaker in one respect:** no test now requires a refusal after a short calm.
One attempt to restore that, with a tenth prompt, failed: the request was still admitted. The tenth was itself refused, and so added no backlog.
`test_prefill_backlog_refuses_a_prompt_after_a_short_calm` now requires the refusal again, with the former faults and times, and nine prompts of 1,600 tokens instead of 1,500.
Like the former test, it fails with an average over 15 updates (run). Without the lateness it requires that the request is admitted.

## Bands that can serve nothing

`test_bands_admit_nothing_if_a_token_needs_more_link_time_than_the_gap_timeout` and `test_refusal_of_an_idle_cluster_names_the_link_rate` required that such a cluster refuses a request and names the link rate.
It [no longer starts](bugs/311-admission-limits.md#a-token-that-needs-most-of-the-gap-timeout-open). One test with the same scenario requires that, and the same name in the error.

## The audit's check of `DELETE`

`check_deletion` reported a replay of 100 saved tokens as new, because it took 4.6 s. It now counts only tokens that no connection had received within 10 s of the `DELETE`.
A new planted defect, a further token in every reading, is reported.

## Lost layers whose rows the lane has

The new owner of a lost layer now [copies the rows that the lane has](bugs/303-long-runs.md#with-the-standing-pipelines). `test_lost_stop_of_a_whole_layer_only_makes_the_rows_of_finished_positions` then failed its *lower* limit
on that owner's board time, and seven other tests of a layer's rebuild passed with less to rebuild. All eight now call `ignore_lane_rows`, which restores their former conditions. No limit, seed or assertion changed.

## A repeat and a change of one instant

Repeats of link reports are now [spread](late-shares.md#the-work-of-a-snapshot), so `test_repeated_report_does_not_replace_a_change_of_the_same_instant` no longer reached its race, and failed the assertion that it had.
It now sets the spread to 0. No assertion changed.

## Four tasks per layer

A layer's [fourth task](standing-pipelines.md#four-stops-per-layer-for-a-long-backlog) renumbered the tasks that the tests of stops name. Each number still names the same step of the same layer.

`test_resumes_of_a_long_rebuild_are_refused_in_time_and_finish[bands]` failed its *lower* limit of 16 s, because the rebuild now took 13.5 s. `test_prompt_changes_to_an_idle_pipeline_once_and_only_for_a_large_gain`
counted a change of depth as a change of pipeline. Both now call `disable_deepening`, which restores their former conditions. No limit, seed or assertion changed.

## Review of the changes from 61c5795 to b6ef2348

An independent reviewer read the changes to existing tests and checkers in that range, and wrote none of them. No test file was deleted. The 13 cases on bands that called `ignore_lane_rows` or `disable_deepening` were also run without those calls.
Three failed, for the reasons given above, and none through a defect of the product.

| Change | Verdict |
| --- | --- |
| Eight tests call `ignore_lane_rows` | **They no longer guarded the default path.** Six now run on both paths, with the same faults and limits. Only the lower limit on a board's time is 0 if the rows are copied. The other two, on repeated chunks and on the entrance's pace, test the recomputation itself. They passed on the default path (run), which CI does not repeat |
| `test_resumes_of_a_long_rebuild_...` calls `disable_deepening` | **It no longer guarded the default path.** A new case has deep pipelines, 350 tokens and the same limits |
| `test_prompt_changes_to_an_idle_pipeline_...` calls it too | **The same.** With deep pipelines it now requires one change of pipeline, and one of depth for each prompt |
| Two new tests of slow hosts had no piece check | No existing test lost it. One of the two has it now. The other needs `HostCpus`, which cannot run with it, so the steps on a starved simulated host are not checked |
| The refusal after a short calm | As strict as the former test, and it has a control without lateness (both run) |
| A refused start replaces two tests of slow links | As strict: the same scenario, and the same setting in the error. The cluster that they tested can no longer exist |
| `test_wait_and_request_rate` | As strict. Its cases and limits are unchanged, and the count of streams comes from claims, as in the product. A new test checks that count |
| `REPEAT_SPREAD` is 0 in the test of one instant | As strict. It forces a race that the spread only makes rare, and still asserts that the race occurred |
| Four tasks per layer | Each renumbered task names the same step. The limit on passes is the same for the former depths |
| `check_deletion` | The former check was wrong. The new one omits only tokens that some connection had within 10 s of the `DELETE`, which cannot be new after that time |
| `lowest_output_share` ends at the next fault (a3a53ef4) | The former figure was wrong: it charged a kill's loss to the earlier pause. **It is weaker in one respect,** which no test restores. Each fault is compared with the minute before it, so two lasting losses of 15% now both pass the limit of 80% in `benchmarks.lost_host` |
| The audit's other changes | The schedule and the distributions of `short` are unchanged, but a seed draws other chats and the sessions have API keys. A fault now ends later by the duration of its admin request, and broken connections are excused until the killed processes have exited. Survivors still fail `process_exit`. A start may take 300 s instead of 180, which no promise limits. The summary status still lists every stopped node. `continuation` omits `flex` streams, which it never had |
| The rest | New cases, new fields in records, and two expected failures that now pass |

## Review of the changes from 7519c25f to 5673486b

By a reviewer who wrote none of the changes. It covers the tests that 7519c25f had. Verdicts without "run" come from reading.

| Change | Verdict |
| --- | --- |
| `test_prefill_backlog_*` (81c5ee21) | The rule was replaced: excess long prompts are refused, instead of a later short one. They were also **weaker, and are restored:** they passed if every prompt was refused, or an admitted one failed later. Now each admitted prompt must finish (run: 6 of 16 are admitted on late hosts). The five cases take 173 s, interpreted |
| `test_every_flipped_bit_is_detected` | **It skipped the new copy of an idempotency key.** A case now flips each of its bits (run) |
| `test_cluster_survives_the_drain_and_...` (783c7f86) | **Still weaker.** It was loosened after two failures on a slow host. If a satellite's epochs have changed, its block count need only not fall, so the repair's blocks can hide missing ones. The former equality was not rerun |
| The refusal of `multipleOf: 2**30` (9b0961f4, be263d5d) | That schema now compiles, so the case has bounds. **Still weaker:** it accepts either error message, because two limits race. `patternProperties` still requires the CPU limit's message |
| `test_station_that_cannot_serve_preempts_nothing` is deleted | Its argument is gone, and victims end only after a start, which needs `is_ready`. **Still weaker:** tests cover a request that gets no slot, but no unit test covers a station that is not ready |
| `test_requests_that_never_fit_...` | Stricter on victims: none instead of at most 10. **The third key's limit grew from 0.1 to 0.6 s,** and 0.1 s fails (run). It formerly got a slot that was freed in vain, and now must preempt |
| `SlotMesh`, and two tests of `flex` | Replaced rule. The fake now chooses victims with the real search, so `test_preemption.py` covers the product's callers. The first `flex` stream ends one request later. 2 remain instead of 10, but 7519c25f keeps only 1 if the requests come 1 s later (run) |
| `test_long_prompts_close_their_key_...` | Replaced rule: each prompt is judged, and the key stays open. The former case of 17 fails (run). `test_prompt_waits.py` bounds the admitted count |
| `test_priorities.py`, and the detector's tests in `test_slow_hosts.py` | Replaced rules, in `tests/runtime/test_cpu_shortage.py`. **The guard against false starvation is narrower:** waits of 5 ms, or 7% of the satellites late, instead of 40 ms, or 45% of the events. The former values now starve a host, as does 8% for 1 s (run, with satellites for events). Hold times allow 1 s either way, and no case restarts a satellite of low priority |
| `fault_simulation.py`, `host_cpus.py` | Stricter: a slow host is added, and other draws and limits are unchanged. It takes effect only at the next `run_until`, up to 1 s late: two faults of 2 s lasted 1.7 and 1.05 s (run) |
| Control tokens in replies, POSIX classes, epochs after a restore, a batch's storage limit | Replaced rules, with tests of the new ones. The epoch follows the clock, so it has a range, and a test of four restores requires the order |
| The rest, and `benchmarks` | As strict or stricter: signatures, mocks, added cases, and removed expected failures. No existing file of `audit` changed |

`test_only_an_abandoned_prefill_yields_to_a_request_that_lacks_capacity` failed on bands once prompts were admitted [by their predicted wait](prompt-waits.md): the abandoned prefill gave up its slot, but a prompt of 250 tokens behind three others was still refused.
The request on bands now has 4 tokens, so that it lacks only a slot. Its assertions and the case of fixed lanes are unchanged.
