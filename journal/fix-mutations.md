# Does each store and answer fix have a test that needs it?

Most of these fixes had tests that nobody had seen fail. So each fix was mutated in a scratch checkout, one change at a time, and the tests of its area ran up to their first failure.
Later commits build on the fixes, so none could be reverted whole. The author of the mutations wrote only the fixes marked "Later". Each ran once, and every named test passes without its mutation.

**Of 84 mutations, 7 passed the tests that were run, and one case had no test. All 84 fail now.** The 7 ran without the slow tests on real launchers, which may have caught some, such as the two of the staged restore.
Two more passed a first selection of tests, and failed existing tests in other files. Three of the 7 removed a call from the launcher, whose function had a test of its own. A mutation shows that a test needs that line, and not that the fix is complete.

## Store

| Case | Fix | Mutation | First failing test | Result |
| --- | --- | --- | --- | --- |
| A returning host's staged restore | e1ba776 | Any pending restore counts as the store's | `test_staged_restore_of_a_returning_host_is_neither_claimed_nor_kept` | Passed; fails now |
| The same | e1ba776 | The bypassed restore is kept | `test_staged_restore_of_a_returning_host_is_neither_claimed_nor_kept` | Passed; fails now |
| An old store beside a stale peer | e1ba776 | No wait for every witness | `test_old_embedded_store_waits_for_every_witness_although_a_peer_runs` | Fails |
| Another cluster's directories | e1ba776 | Ids are not compared | `test_start_with_a_current_directory_serves_all_its_writes_or_is_refused` | Fails |
| The same | e1ba776 | The data's path has no id | `test_directories_of_another_store_are_refused_or_count_as_empty_and_never_change` | Fails |
| The same | e1ba776 | Keys do not derive from the id | `test_member_accepts_no_host_of_another_store_or_cluster_file` | Fails |
| An omitted member replaces writes | e1ba776 | A start omits a silent host | `test_cold_start_waits_for_every_host` | Fails |
| The same | e1ba776 | Keys do not derive from the host list | `test_member_accepts_no_host_of_another_store_or_cluster_file` | Fails |
| A start waits for a lost host | e1ba776 | An empty directory conflicts | `test_start_with_a_current_directory_serves_all_its_writes_or_is_refused` | Fails |
| The same | e1ba776 | An empty member never starts | `test_start_continues_once_a_host_that_was_lost_after_the_first_member_started_is_replaced` | Fails |
| A full, stale etcd never starts | 5c65939 | Accepting the loss writes to the full store | `test_full_etcd_is_exported_and_its_loss_can_be_accepted` | No test; fails now |
| The same | e1ba776 | Stale logs raise no error | `test_long_log_of_a_deposed_leader_is_not_current` | Fails |
| An omitted host delays `ready` | e1ba776 | A lost host's satellites cover stations | `test_start_does_not_await_a_station_that_sees_only_an_unreachable_host` | Fails |
| A returning host's `wipe` | e1ba776 | An earlier `wipe` is applied | `test_wipe_from_before_the_launch_kills_the_node_and_keeps_its_disk` | Fails |
| A returning host's time and faults | e1ba776 | They are adopted despite a conflict | `test_host_adopts_neither_time_nor_faults_from_a_peer_with_another_store` | Fails |
| A clone | e1ba776 | Lists of starts are not compared | `test_start_with_a_current_directory_serves_all_its_writes_or_is_refused` | Fails |
| Earlier releases' directories | e1ba776 | No migration | `test_directory_of_one_host_opens` | Fails |
| A clone of an earlier release | 5d385ec | An empty list never conflicts | `test_copy_conflicts_once_it_is_ahead_of_a_start_that_it_lacks` | Fails |
| A start that a host has not joined | 5d385ec | It is completed | `test_start_is_completed_only_if_every_host_has_joined_it` | Fails |
| The same | 5d385ec | The launcher completes no start | `test_start_is_recorded_before_time_starts_and_an_empty_host_awaits_its_blocks` | Passed; fails now |
| An accepted loss outlasts its start | 5d385ec | Its restore is kept | `test_accepted_loss_holds_for_one_start_and_a_restore_until_it_is_loaded` | Fails |
| A backup of another store | 5d385ec | `ORBITMESH_STORE_ID` is ignored | `test_export_refuses_a_directory_without_the_store_that_the_environment_names` | Fails |
| The same | 5d385ec | A running cluster ignores `--store-id` | `test_restore_creates_a_store_with_later_epochs_and_keeps_the_earlier_one` | Passed; fails now |
| A mistyped id | 5d385ec | An empty witness names a store | `test_directory_does_not_keep_a_mistyped_id_of_an_external_store` | Fails |
| Copies share an interrupted start | e5b2ec2 | Its id is reused | `test_copies_that_share_an_interrupted_start_conflict_once_both_have_served` | Fails |
| A restore deletes deployed weights | e5b2ec2 | No links are kept | `test_another_store_deletes_no_weights_of_the_earlier_one` | Fails |
| The same | e5b2ec2 | The launcher does not call `switch_store` | `test_restore_creates_a_store_with_later_epochs_and_keeps_the_earlier_one` | Passed; fails now |
| A migrated external store's names | e5b2ec2 | Any name opens it | `test_migrated_external_store_has_one_id` | Fails |
| `ready` without blocks | 7827436 | A satellite without a plan is complete | `test_wait_for_blocks_ends_once_each_satellite_that_can_fetch_has_been_complete` | Fails |
| The same | 7827436 | The launcher does not wait | `test_start_is_recorded_before_time_starts_and_an_empty_host_awaits_its_blocks` | Passed; fails now |
| Damaged etcd databases | c8426c4 | No member blocks a start | `test_failing_members_block_a_start_only_without_a_current_quorum` | Fails |
| The same | c8426c4 | The launcher does not check | `test_damaged_etcd_databases_end_the_start_until_they_are_moved_away` | Fails |
| A restore reuses epochs | 5c65939 | It starts at epoch 1 | `test_restored_cluster_uses_no_earlier_epoch` | Fails |
| The same | c8426c4 | The directory saves no counter | `test_second_restore_of_one_backup_reuses_no_epoch_of_the_directory` | Fails |
| A restore at an upgrade reverts the model | 5c65939 | No refusal | `test_format_1_takes_the_rollout_from_the_state_directory` | Fails |
| A changed scenario forgets the model | [Later](deployment-change.md) | The launcher transfers nothing | `test_deployed_model_outlasts_changed_settings_and_another_first_plan` | Fails |
| The same | Later | Every `--model` counts as another | `test_changed_setting_keeps_the_model_of_each_lane` | Fails |
| The same | Later | A damaged record is not rebuilt | `test_damaged_rollout_is_rebuilt_from_the_previous_lanes` | Fails |
| A diverged copy joins running hosts | [Later](store-id.md#a-host-that-joins-running-hosts) | It does not wait for their logs | `test_joining_host_waits_for_the_logs_that_a_running_host_has_not_read` | Fails |
| The same | Later | They read no log | `test_joining_host_waits_for_the_logs_that_a_running_host_has_not_read` | Fails |
| The same | Later | A started clock suppresses the exit | `test_joining_host_exits_for_a_conflict_that_follows_the_first_reply` | Fails |
| Logs without a common index | Later | Terms are not compared | `test_only_committed_entries_are_compared` | Fails |

## Streams

| Case | Fix | Mutation | First failing test | Result |
| --- | --- | --- | --- | --- |
| A refused request keeps its key | d9391ff | No claim is pending | `test_request_refused_during_a_store_outage_leaves_its_idempotency_key_free` | Fails |
| The same | d9391ff | No claim is confirmed | `test_key_is_released_only_if_all_overlapping_repeats_are_refused` | Fails |
| A resize changes traces | 5024220 | New tokens take the first start's names | `test_stream_that_continues_in_another_constellation_names_the_satellites_of_each_token` | Fails |
| The same | 5024220 | Earlier tokens take the current names | `test_trace_of_an_earlier_release_keeps_the_names_of_the_first_start` | Fails |
| A resize forgets drains | 10077c4 | Another deployment deletes them | `test_traces_and_drains_keep_their_names` | Fails |
| The same | 10077c4 | Earlier drains are not converted | `test_drains_of_an_earlier_release_are_converted_once` | Fails |

## Answers

| Case | Fix | Mutation | First failing test | Result |
| --- | --- | --- | --- | --- |
| `response_format` suppresses calls | e76b959 | The grammar allows only JSON | `test_reply_schema_allows_a_call_after_every_spelling_of_every_marker` | Fails |
| `response_format` forces calls | cecc0ff | The sampler ignores the fallback mask | `test_reply_is_a_call_only_if_the_unmasked_model_writes_one` | Fails |
| The same | cecc0ff | The child process returns none | `test_child_process_returns_the_fallback_mask` | Fails |
| The same | cecc0ff | The pool returns none | `test_child_process_returns_the_fallback_mask` | Fails |
| The same | cecc0ff | A cancelled marker stays in the content | `test_reply_is_a_call_only_if_the_unmasked_model_writes_one` | Fails |
| An argument out of order | e76b959 | Required arguments keep the schema's order | `test_arguments_can_have_any_order` | Fails |
| Prose mentions the marker | e76b959 | No mention is allowed | `test_text_can_mention_a_marker` | Fails |
| A long string | e76b959 | A mask does not restart the lexer | `test_bounded_string_outlasts_the_cached_states_of_the_lexer` | Fails |
| The same | e76b959 | A replay does not | `test_replay_of_a_long_string_outlasts_the_fuel_of_the_lexer` | Fails |
| A string cannot end | 91010f5 | No token is shortened | `test_forbidden_end_of_a_string_is_shortened` | Fails |
| The same | 91010f5 | Saved grammars shorten tokens too | `test_forbidden_end_of_a_string_is_shortened` | Fails |
| A call after an unclosed call | abe14c6 | A marker ends no object | `test_a_call_after_an_unclosed_call_is_parsed` | Fails |
| A schema's descriptions | 65ea9ca | They are not added | `test_annotation_reaches_the_prompt` | Fails |
| The same | 65ea9ca | `/v1/responses` drops the description | `test_annotation_reaches_the_prompt` | Fails |
| `reasoning_effort: "none"` | 2fad891 | It is ignored | `test_each_spelling_turns_reasoning_on_and_off` | Fails |
| `reasoning.enabled` | 97620a3 | It is ignored | `test_each_spelling_turns_reasoning_on_and_off` | Fails |
| `reasoning.exclude` | 97620a3 | It is ignored | `test_reasoning_can_be_omitted_or_left_in_the_content` | Fails |
| A deleted response | 5024220 | `DELETE` only cancels | `test_deleted_response_is_gone_by_every_route` | Fails |
| The same | 5024220 | Its tokens stay stored | `test_deletion_ends_open_connections_and_erases_the_content_but_not_the_usage` | Fails |
| A stop string spells a special token | 2fad891 | The decoder hides the spelling | `test_a_stop_string_can_spell_a_special_token` | Fails |
| The same | 2fad891 | The request names no such token | `test_a_stop_string_can_spell_a_special_token` | Fails |
| The tokenizer's end token | 2fad891 | It ends no reply | `test_the_tokenizers_eos_token_ends_a_reply_and_keeps_the_identity_of_6d5362c` | Fails |
| The same | 2fad891 | It enters the model's identity | `test_the_tokenizers_eos_token_ends_a_reply_and_keeps_the_identity_of_6d5362c` | Fails |
| `seed: -1` | 2fad891 | It is an ordinary seed | `test_options_reach_the_station` | Fails |
| A named model | 5024220 | The chooser ignores the name | `test_listed_name_selects_its_model` | Fails |
| The same | 5024220 | The API drops the name | `test_model_field_reaches_the_station` | Fails |
| A batch's named model | b917b9d | A line does not require it | `test_line_gets_no_other_model_than_the_listed_one_that_it_names` | Fails |
| The same | b917b9d | The station does not refuse | `test_required_name_of_a_replaced_model_only_replays` | Fails |
| The same | b917b9d | A station without models creates a batch | `test_station_that_has_not_read_its_models_creates_no_batch` | Passed; fails now |
| `item_reference` | 5024220 | It is not resolved | `test_deleted_response_is_gone_by_every_route` | Fails |
| Adjacent messages of one role | 2fad891 | They are not adapted | `test_every_message_reaches_a_strict_template` | Fails |
| The gateway's headers | fe4e980 | A request header has aiohttp's limit | `test_gateway_accepts_the_headers_that_a_station_accepts` | Fails |
| The same | fe4e980 | A response header has it | `test_gateway_accepts_the_headers_that_a_station_accepts` | Fails |
| A deleted upload's key | 97620a3 | It is kept | `test_upload_after_a_deletion_creates_a_file_while_a_batch_reads_the_deleted_one` | Fails |
| A bad line's `custom_id` | 97620a3 | It is not recovered | `test_bad_lines_get_their_own_errors` | Fails |
| Unicode line breaks in results | 97620a3 | They are not escaped | `test_result_is_one_line_for_splitlines` | Fails |
