# An independent check of the promises

`bench` was written together with the system, so a misreading of a promise could be in both. `audit/` is a
second client and checker, written from the requirements and the documents. It imports nothing from `orbitmesh`,
and uses only `orbitmesh up`, the HTTP API, the admin API and `orbitmesh reference`. All figures are
measured on real processes on one host with 32 cores, unless they say otherwise.

    python -m audit run lumara --sessions 120 --seed 23 --output-directory DIR
    python -m audit run small --sessions 14 --store embedded --disk-rounds 6 --output-directory DIR
    python -m audit upgrade small --earlier-source RELEASE/src --output-directory DIR
    python -m audit check DIR

## The promises

| Promise | Source | Check in `audit/checks.py` |
| --- | --- | --- |
| Token ids and state digests equal the reference | Requirements | `reference_output` |
| In order, with no gap or duplicate | Requirements | `order` |
| An acknowledged token never changes, nor do its epoch, text and trace | Requirements, `store.md` | `immutability` |
| Acknowledged tokens are saved, and survive a restart | Requirements, `operations.md` | `durability` |
| One committed epoch per token | Requirements, `epochs.md` | `single_epoch` |
| No silent truncation | Requirements | `no_truncation` |
| No gap over 10 s without an error, from a connection's first new token | Requirements, interface | `gaps` |
| A running station sends keep-alives, and answers within 12 s | `api.md` | `responsiveness` |
| A prefill without progress ends in an error after 10 s (2 s of tolerance) | Interface | `prefill_timeout` |
| Refusals are 429 or 503 with `Retry-After`; no `token_conflict` or `internal_error` | `api.md` | `errors` |
| One stream per `Idempotency-Key`, also in a race; 422 for another body | `store.md` | `idempotency`, `errors` |
| `DELETE` ends a stream for good | `store.md` | `deletion` |
| An unfinished stream continues after a restart (the 40 shortest) | `api.md` | `continuation` |
| A standby controller takes over, nodes return, epochs persist | `epochs.md` | `recovery` |
| Service returns by itself, within 60 s, once one store disk is current | `store.md` | `disk_recovery` |
| A store with no current disk answers nothing, and `up` does not become ready with it | `store.md` | `stale_store` |
| Streams of 0.1.0 replay unchanged, and continue as the new reference does | `store.md`, `promises.md` | `audit/upgrade.py` |
| No process outlives the launcher | Interface | `process_exit` |
| A stream has one model, and enforced JSON fits its schema | `promises.md`, `api.md` | `single_model`, `rollout`, `schema` |
| A stream keeps its tier, and no tier takes a `priority` seat | `api.md` | `tiers` |
| A client that retries finishes its stream, also after a preemption | `promises.md`, `api.md` | `completion` |
| Each saved token counts once in the usage | `accounts.md` | `usage` |
| Link failures cost at most 1.5x at p99 | Requirements | `slowdown`, with the run's median as the baseline. It can only support the promise |

Not checked here: a violation of the 1.5x bound, which needs a pair of runs without node faults
(`orbitmesh verify --baseline`); retention; the keys' isolation, shares and limits; batches; drains; fleet changes; public prefixes; power loss; damaged entries;
`--accept-stale-store`; backups. A chat's prompt token ids
are the station's own; half of the sessions send token ids instead. A trace is what the satellites report.

## The run

Sessions start over 30 s and run until 180 s. Of the turns, 15% are traced, 10% disconnect and resume at an
earlier index, 10% race at two stations with one key, and 5% are deleted. The store is etcd unless a run says otherwise.

| Time, s | Faults |
| --- | --- |
| 20 to 58 | Wipe the five busiest satellites for 80 s, which forces new epochs. Then kill, pause, wipe and isolate the five busiest |
| 54, 88, 144 | Kill, wipe and pause an etcd member, each time another |
| 67, 104 | Kill, then pause, the leading controller |
| 72, 122 | Kill, then pause, both members of the busiest pair |
| 80, 96 | Cut 15% of the links, then every link between the planes of the busiest pair |
| 114, 130, 154 | Kill, pause and isolate the busiest station |
| 178, 180 | Pause two etcd members, then send SIGKILL to the launcher |

After the restart, every stream is replayed **with all satellites isolated**. Decoding is deterministic, so
with satellites a lost token would be computed again and look saved.

## Each check can fail

Every run plants 49 defects in copies of its own record (`audit/mutations.py`), and fails unless each is
reported. In addition, `small` ran with a station that sends tokens before they are saved and has no gap or
prefill timeout. The audit reported 11 violations of `durability`, 356 of `immutability`, 3 of `gaps`, 3 of
`prefill_timeout`, 11 of `errors` and 9 of `continuation`.

## Results

Every run is listed. Other work shared the host during most of them, and all exceed the 5 ms of lateness at
which latency figures are valid. They are evidence about correctness only.

| Run | Commit | Sessions, seed | Tokens (traced) | Epochs of tokens | Lateness p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1, `small` | abcb610 | 14, 11 | 5,764 (915) | 3 | 11 ms; 487 ms after the restart | `responsiveness` and `continuation` fail |
| 2, `small` | abcb610 | 14, 11 | 5,547 (658) | 3 | 172 ms; 2 ms after the restart | All pass |
| 3, `lumara` | c9b6744 | 300, 23 | 10,762 (1,884) | 1 | 509 ms | **`gaps` fails 3 times** |
| 4, `lumara` | 3a41d6e | 120, 23 | 21,633 (3,339) | 2 | 266 ms | All pass |
| 5, `lumara` | 3a41d6e | 300, 23 | 20,965 (3,379) | 1 | 487 ms | All pass, but output collapses |
| 6, `lumara` | fab8b2b | 120, 24 | (3,849) | 4 | 233 ms | All pass |
| 7, `lumara` | 637625f | 400, 7 | 50,243 (7,194) | 2 | 344 ms | **`process_exit` fails** |
| 8, `lumara` | b2e7dad | 400, 7 | 48,773 (6,933) | 7 | 376 ms | All pass, but the last stop takes 9.6 of 10 s |
| 9, `lumara` | 64b137d | 400, 7 | 49,538 (7,157) | 7 | 360 ms | All pass |
| 10, `lumara` | 18595ee | 400, 31 | 63,547 (8,710) | 8 | 180 ms | All pass |
| 11, `lumara` | b9de355 | 400, 47 | 56,341 (9,339) | 7 | 302 ms | All pass |

No run had a wrong, changed, lost or reordered token, a mixed epoch or a silent truncation. The evidence
for epoch changes is thin: one traced stream crossed one in most runs at full size, seven in runs 8 and 11, ten in run 10, and three in each
run on `small`.

**Run 1** failed only in its last minute, when a full-size cluster saturated the same cores: stations fell
silent and the store timed out. Run 2 repeated it to test that explanation, and agrees with it.

**Run 3 found a defect.** A resumed connection was rebuilding KV rows when a second connection to the same
stream arrived at its station. The station loaded the stream for the second, and passed the first the tokens
that another station had generated meanwhile. It treated them as a replay, so they started no timeout, and
gaps of 17, 24 and 30 s followed without an error. Since 3a41d6e any token after a connection's first replay
starts the timeout. A test in virtual time fails without that change.

**Runs 3 and 5 collapsed.** The sessions start three times as fast as those of `chat` and pause less, which
saturated the host at about 30 s. In run 3, output fell from 280 tokens/s at 45 s to zero at 120 s and stayed there,
while the load average climbed to 860 and clients resumed after 2,965 `generation_stalled` errors. Every
error was explicit and nothing was lost, but the later faults hit no flowing tokens. That is why run 4 has
fewer sessions. The likely cause, not confirmed, is that nodes take late neighbors for failed ones, and that
each retry adds prefill work. Run 5 repeated run 3 after the fix. Its longest gap within a connection was
8.5 s, and it collapsed too: it held 320 tokens/s until the link cuts at 80 s, and reached zero at 140 s.
[overload.md](overload.md) has the fix, with which runs 7 and 8 carried 400 sessions.

**Run 7 found a slow stop.** Two processes were alive 10 s after a signal. I suspected the two paused etcd members,
and then a slow teardown after SIGKILL. Run 8 repeated it with a count every 0.2 s: SIGKILL took 2.4 s, but after
SIGTERM two processes remained for 8 s more than the nodes. On an idle cluster they were the launcher and its supervisor,
which reaped 1,071 children one by one. The kernel now reaps them, and the stop took 3.4 s against 7.9 s.

**Resuming is not always quick.** In run 4 the longest gap within a connection was 8.3 s. Across connections,
45 of 313 streams had a gap over 10 s, the longest 54 s. The interface counts the wait on a resumed connection
as prefill, and allows it.

## Damaged disks, bands and the upgrade

These runs are on `small`, compiled, on hosts of 8 cores with one or two clusters each. Bands use
`service.layout=bands`, `board.gflops=7.28`, 10 planes and `raan_spread_deg=50`.

**A disk round** (`audit/disks.py`) kills the busiest pair, the busiest station, the leading controller and every store
member under load. Each gets an old, empty or wiped disk, and they return 1.5 s apart. One etcd member dies 2 s earlier, so
that a known member has every confirmed write, and that one keeps its disk. In some rounds no member does: the store must then
refuse until the current disks are back. After the final SIGKILL, `up` must refuse old store disks, and then start with
damaged disks on the other roles and on one etcd member. `recovery` counts its 15 s without a leader from the end of a round,
since there is no lease without a store.

Each cell has the runs that passed every check, out of all. Runs have 10 to 30 sessions. Both stores are in every cell.

| Commit | Lanes, fault schedule | Bands, fault schedule | Lanes, disk rounds | Bands, disk rounds | Upgrade |
| --- | --- | --- | --- | --- | --- |
| 399abcf | 3 of 3 | 1 of 5 | 9 of 11 | 6 of 9 | 4 of 4 |
| f9d0251 with the rebalancing below | | 3 of 5 | 8 of 8 | 3 of 5 | |
| 8e29f73 | | 0 of 4 | 5 of 6 | 4 of 6 | |
| ad2658b | 2 of 2 | 2 of 4: 14 sessions pass, 30 fail | 2 of 2 | 2 of 2 | 4 of 4 |

Of the 22 runs that did not pass, 15 failed `continuation`, all on bands, 2 failed `recovery`, and 5 had only a fault of
the checker. None of 233,020 acknowledged tokens was wrong, changed, lost or reordered, and no stream was truncated silently.

The 274 recorded disk rounds have every disk state on every role. The embedded store's 104 have all 24 orders of return on
each layout, and etcd's 170 have 152 of the 720. The store was refused in all 118 rounds without a current disk.
Fault schedules used seeds 101 to 108, and disk rounds seeds 0 to 23, 30, 31, 40 and 41.

**The upgrade** has 8b50e60 save 16 streams (finished, ended by a stop string, deleted and suspended) and die by SIGKILL. In 8 runs, with
both stores and both layouts, 2,062 saved tokens replayed with the same id, digest, epoch, text and trace, also by `Idempotency-Key`. The
suspended streams continued as the current reference does from their saved tokens.

### What failed

**`continuation` on bands: not fixed.** After the restart and the outage, all unfinished streams resume at once, and each
must get a token within 60 s. The earlier audit's restarts were real on 399abcf: boards served by deadline alone, so a prompt that
only waited counted as stalled after 5 s, lost its place, and got "Prefill made no progress" after 8.5 s. The five runs had 2 to 30
errors on these resumes. Since 09af55f they are rare, but the check still fails on throughput. Of nine records, those with up to 1,500 positions to
recompute passed, those near 1,800 went either way, and those from 2,200 on failed. The 80 boards could compute 1,800 in 20 s (calculated).
Simulated, with 9 prompts of 1,632 positions and no fault, the boards work for 18 s on average, but from 1 to 33 s each, and the last
token comes at 49 s. Because boards serve all prompts in turn, short ones finish almost as late as long ones.

The table is simulated: the time of the last first token after an outage of 30 s, for those 9 prompts, over seeds 0 to 3.

| Code | Last token, s | Kept |
| --- | --- | --- |
| 9344cf9 | 65, 82, 56, 94 | |
| With new workers for every prompt once the usable boards grow by a fifth | 56, 57, 47, 55 | Yes, 8e29f73 |
| Also with a message that expedites the next chunk of a prompt without progress for 2 s | 50, 56, 55, 50 | No |

- While nearly every satellite counted as lost, all prompts moved to the few others, up to 43 layers on one board, and stayed
  there. I first blamed starvation alone. Expediting alone made this case far worse, because the stall restarts had been the only rebalancing.
- Expediting removed the remaining stall errors, but 16 prompts without an outage took 89 to 95 s instead of 76 to 89 s.
- A worker that returned to a layer got no source for the rows made meanwhile, and stalled its prompt for 5 s. Fixed in 8e29f73.
- A worker renews a run's lease by its own work, so prompts that were closed during the outage compute 570 to 1,230 more operations.
  Without that renewal they compute 8 to 143, and the mean time of 11 prompts falls only from 71 to 68 s. Not changed.

**`recovery` with etcd: fixed later, in 1fd919f.** In two rounds both damaged members returned before the current one, and service came back after 18 and
24 s instead of a few. Nothing was lost. Both members logged "its log is behind" within 15 ms of each other while the current one ran.
The likely cause, not confirmed, is in `MemberStarter.wait_for_proof`: they take their locks together, see each other, and both
release them, and the random delay of 0.1 to 0.3 s is too short, or too early in the loop, to separate them.

**The checker itself.** Four early runs lacked a traced or a deleted stream for the mutations, so every run now begins with one of each.
Two ended in a race of the checker with a launcher that had refused a stale store. Band runs stay in one epoch, so `single_epoch` saw no change of plan there.

## Every distinct order, sampled streams and a new epoch on bands

On `small`, with up to four clusters and other work on five cores, so lateness p99 reached 290 ms. No token was wrong, changed or lost.

| Commit | Runs | Tokens | Result |
| --- | --- | --- | --- |
| 8150215 | Lanes: 168 disk rounds with etcd (seeds 0 to 7), 48 embedded (0 to 3). `coverage` lacks no case | 38,832 | 11 of 12 pass. **Seed 2 with etcd fails `responsiveness`.** Longest recovery 9.7 s |
| 8150215 | Bands, 10 sessions | | Passes |
| bd92478 with accounts | Seed 2 again, now with sampled streams | 4,361 | Passes |
| The same | Bands and lanes, with `--restart-set` | 2,316 and 5,857 | All checks pass. One mutation is missed, because the control stream's JSON was unfinished |
| bea5e6a with accounts | The same two with a shorter schema, and 8 disk rounds on bands | 1,241, 2,332 and 652 | Pass. 2, 5 and 1 traced streams changed epoch |
| The same | Bands, 30 sessions | 1,869 | **`continuation` fails for 12 of 20 streams.** 29 mutations go unproven, the listed ones for lack of a suitable stream |
| 8150215, bea5e6a | Upgrade from 8b50e60: etcd, embedded, and etcd onto bands | 266 saved and 128 new, each | Pass |

In seed 2 a connection timed out while the audit copied all disks. The audit's own status sample was late until the same moment, so its event loop
had probably stalled while starting a thread per disk. It now starts four, off the loop.

No fault changes a band's epoch, so the audit restarts with other settings. It sees no change of epoch on a running band.

## Two changes to the checker of `bench`

**A replay's first connection is a resume (c536770): correct.** It is the same GET as any resume, and its
saved tokens are not newly generated. The change had no test, and now has one. The heuristic behind it has a
blind spot in both checkers: a stall that follows a new token within the first second of a resume is missed.

**Stopping the clock while a station is paused: rejected.** In fault seeds 428 and 575 a station is paused
during a stall, before its error is due. The interface excuses the station, and makes the client responsible
instead. With only the 5 s silence timeout, the client waited for up to 13 s; the first run above shows 11 to
13 s on four real connections. The promise allows 10 s, so the client was at fault.

Since abcb610 the client resumes elsewhere 9.8 s after a new token. Alone, that would hide a station that
never sends its error, so the checker keeps its 10 s limit and gains a rule: that timeout is a violation
unless a recorded fault pauses the station. Simulated in virtual time:

| Code | Result |
| --- | --- |
| Nodes of 310eef6, old client | Seeds 428 and 575 fail |
| Nodes of 310eef6, new client | Both pass |
| abcb610 | Seeds 0 to 47 and 575 pass |
| abcb610 with a station that never sends the gap error | 9 of seeds 0 to 23 fail |

The audit's own client has no such timeout, so that it sees when the station's error arrives. Its `gaps` check
therefore excuses a gap whose tenth second falls in a pause of that station.

## Host faults on eight machines

`lumara` with `chat` and etcd on eight virtual machines of 8 cores, measured on real processes. The faults hit a whole machine from outside: its network
is cut, its processes are frozen, it loses power and its unsynced writes, or it is destroyed and replaced by an empty one. Host 3 has the scheduler's station,
and hosts 1 and 2 each have two stations and an etcd member.

`bench` recorded the clients and ran its checkers. A separate script, which imports nothing from `orbitmesh`, checked the same history for order, truncation, replays,
committed epochs, traces, and gaps within a connection. It also compared every resumed stream and 5% of the others with `orbitmesh reference`, and required that a
client's own timeout expires only at a station of the faulty host. It shares the client with `bench`, and was not tested with planted defects.

| Commit, sessions | Fault | Tokens/s before, lowest | Longest wait for the next token | Streams that waited over 60 s | Back at 95%, after the fault's end |
| --- | --- | --- | --- | --- | --- |
| c2d4dec, 400 | Host 3 partitioned for 60 s | 543, 18 | 794 s, until the run ended | 172 | **Never,** in 734 s |
| The same run | Host 1 paused for 60 s; host 2 without power for 30 s | 20, 3 | 614 s, until the run ended | 58 | Never |
| 601857d, 400 | Host 3 partitioned for 60 s | 547, 12 | 415 s, until the run ended | 172 | **Never,** in 354 s |
| The same run | Host 1 paused for 60 s | 14, 7 | 194 s, until the run ended | 13 | Never |
| 601857d, 200, in a rollout | Host 2 without power, running again after 46 s | 302, 155 | 86 s | 15 | 44 s |
| The same run | Host 1 replaced, running again after about 175 s | 300, 122 | 219 s, until the run ended | 33 | Not in the 40 s that remained |

The target of 60 s for the longest wait was missed in every case.

**Promises 1 to 4 held** for all 281,199 tokens, of which 7,362 were traced and 130,259 read a second time. The longest gap within a connection was 8.6 s. In the first run,
68 clients gave up after 40 connections. Promise 5 was not checked.

- **Epochs.** No fault changed a band's epoch, and by the documents neither does a drain. So the third run had a rollout, whose first band took 305 s. It served tokens of two models in epochs 1 and 2,
  but no single stream changed its epoch.
- **Promise 4 bounds no resume.** A prefill that makes progress keeps its connection open. In the three runs, 464, 316 and 90 accepted connections had neither a new token nor an error for over 60 s, the longest for 803 s.
- **`bench` passed both collapsed runs,** with under 2% of the requests on time, because a trickle of tokens is no outage.
- Promise 4 did fail [at 10,000 satellites](scaling.md#10000-satellites).

**The collapse outlasts the partition.** Output fell further after the network had healed, with a p99 lateness of 400 ms. The satellites sent 767,000 frames per second
instead of about 120,000, nine tenths of them as relays, and copied no more rows than before. The median lateness stayed under 12 ms for a minute after the healing, so few stations counted as congested.
These are the frames that arrived at three hosts of 601857d, 55 s after the healing:

| Message | Share | Remark |
| --- | --- | --- |
| `RowsReply` without rows | 48% | Over about 19 hops, and ahead of bulk frames |
| `RowsRequest` | 21% | |
| `RowsReply` with rows | 10% | |
| `WorkerChain` | 10% | Over 30% were exact repeats within 5 s |
| `RowsHeld`, `HoldRows` | 7% | 30 to 60% were repeats |

In that code a copy asked each holder for each chunk of each layer, and learned nothing from an empty reply. So rows that no longer exist cost a round trip per chunk and holder, at every restart.
The simulator cannot show the collapse, because its relays cost no time.

**Fault seeds on bands.** On c2d4dec, 74 of about 7,000 seeds failed. Of the first 42, 30 had a frame that was ready up to 0.03 ms too early, and 12 a run that was never closed. On 601857d those 74, seeds 5,400 to 9,999
and 111 others ran. Seeds 4227 and 6380 failed, with bulk bytes still queued at a station. Every seed below 10,000 ran on at least one of the two commits.

## Every distinct order on both layouts

Commit 320bac6, compiled, on `small` with 14 sessions and new seeds, measured on real processes. Each virtual machine of 8 cores ran three to six clusters, and
lateness p99 reached 223 ms. **All 70 runs passed,** and none was repeated. The 80 satellites have the [settings above](#damaged-disks-bands-and-the-upgrade).

| Runs | Seeds | Disk rounds: etcd, embedded | Tokens | Longest recovery |
| --- | --- | --- | --- | --- |
| 18 on lanes | 1200 to 1213, 1220 to 1223 | 168, 48 | 85,069 | 7.4 s |
| 18 on bands, 80 satellites | The same | 168, 48 | 31,569 | 19.1 s |
| 20 on bands, 48 satellites | 1230, 1231, 2400 to 2417 | 180, 60 | 59,273 | 6.6 s |
| 10 fault schedules, 4 with `--restart-set` and 2 with 30 sessions on bands | 1240 to 1249 | | 39,997 | |
| 4 upgrades from 8b50e60 | 1250 to 1253 | | 1,050 saved, 500 new | |

`coverage` lacks no case in any of the first three rows. Of the 215,908 tokens outside the upgrades, 91,551 were sampled, 51,089 had a schema and 35,711 were traced.
In the two recoveries over 10 s, the store accepted resumes at once, and about 15 streams then waited for prefill together. `disk_recovery` requires a token of one stream, not of each:
across consecutive rounds, one stream had none for 289 s.

**One wrong clock deletes saved streams.** This was one separate trial on three machines with etcd and the default `retention_s` of 3,600. One host's clock was set 2 hours
ahead for 25 s. A stream that had finished under a minute earlier was then a 404 at another host, and its `Idempotency-Key` created a second stream with other text. A running stream survived.
`RetentionSweeper` compared leases with its own station's wall clock, so one station could delete them for all. Stations now exchange their clocks: a lease starts by the latest
and expires by the earliest. A median would have failed where one host runs most stations, and elapsed monotonic time would restart with every process.

| Reviewed test change | Verdict |
| --- | --- |
| 54b208d, 14 ranges instead of 8 | As strict: both are every chunk of the copy. `LATE_WINDOW_SIZE = 2` fails the test |
| b21da6d, four threads for disk copies | As strict. `responsiveness` and its timeouts are unchanged since 68d1e70 |
| 91a3637, spreading of prompts | The limit is stricter than in 8e29f73. The precondition now holds for all pipelines together, instead of the first alone |
| 91a3637, time of 100 bulk frames | Stricter than 738fe2a, and a gap of 1,280 bytes fails it. Still 0.82 ms (0.39%) above the limit of 1009669, which the code exceeds by 0.74 ms |

## The check of every promise on `lumara`

A tester who wrote none of the code extended an earlier load script and checker, which import nothing from `orbitmesh`. On `small`, the checker found all 52 planted defects; two rules were relaxed after that.
Eight runs on `small` at 0c0531a, on both layouts and with 198 faults, showed no bug. Three alarms in them came from the tester's own tools.

I ran both on 6cc0937: `lumara` with etcd and 400 sessions for 900 s, with every kind of request, resumes, races and the gateway. The faults were a cut of 15% of the links for 20 s, an isolation of four slots and the scheduler for 60 s,
and a kill of three streams' holders for 30 s. The run was host-limited: p99 lateness was mostly 30 to 120 ms, with about 1 core of steal, and the test suite's end overlapped the first four minutes.

| | |
| --- | --- |
| **Violations** | **0**, in 2,545 requests and 19,220 connections. Every stream finished |
| Tokens equal to the reference | 420,493, of which 54,278 were traced. 168 more streams were compared by their last digest |
| Longest wait of a connection for a token or an error | 9.1 s |
| Longest gap of a stream, across its resumes | 150 s |
| Tokens/s before the first fault, at the lowest, and after the last | 470, 202, 467 |
| Usage | Exact for all three keys |
| Retryable errors | 2,115 `overloaded`, 544 `generation_stalled`, 86 `no_lane_available`, 70 `store_unavailable` |
| Those not within 30 s of a fault | 466 `overloaded`, 103 `generation_stalled`, 2 `store_unavailable` |

The promises permit the last row, but it shows that this load exceeds one 32-core host, or that recovery takes longer than 30 s. The check does not cover promise 5, a prefill's progress, fair sharing, quotas or retention.

**The reproduction scripts.** 76 of the 77 cases exit 0 at ab9bb23. Three of them needed a second run, because I had given parallel scripts the same port.
`refused_batch_keeps_idempotency_key` still times out in its set-up, because its request is served instead of refused.

**The operator's procedures.** A tester followed them on three launchers at 0c0531a, with an external `etcds://`, an upgrade from 022d613, more hosts, and restores during a rollout. No token was lost, and no two replays differed.
It found [one bug](bugs/status-needs-leader.md), and left three leads, which nobody has examined:

- A restore over a rolled-back or lost store reused epoch numbers, from 14 back to 12, so a restored token can name another plan. Seen once.
- The rollout record was gone when the first start after the upgrade was also a restore without the store's disks. Replays were whole. Seen once.
- By the code, deleting the copies in `models/` at the upgrade makes satellites fetch the deployed weights again.

## Several hosts, and tiers with preemption

A tester who wrote none of the product added `--hosts`, the profiles `fleet` and `tiers`, and the last four checks of [the table](#the-promises). **No token was wrong, changed or lost, and usage was exact, in every run that reached its checks.**
All ran on real processes on `small`, on nine cores that other work saturated, with a p99 lateness of 60 to 500 ms. They are evidence about correctness only. All but the first have the stand-in cut to 4 layers.

| Run | Tokens | Preemptions, and streams that resumed | Result |
| --- | --- | --- | --- |
| `fleet` in 240 s: bands, 4 hosts, 17 faults | 827 | None | **`continuation` fails for 7 of 10 streams,** whose resumes got `generation_stalled` for 60 s. The likely cause, not confirmed, is the starvation below |
| `fleet` in 660 s, the same otherwise | 9,666 | 2, 1 of 1 | One false alarm of `deletion`. The record passes the corrected check |
| `tiers` on bands, 28 sessions | 4,122 | 4, 3 of 3 | Passes |
| `tiers` on fixed lanes, 36 sessions | | | Interrupted, with no token from 150 to 270 s, and not checked |
| `tiers` on fixed lanes, 32 sessions, `time_scale` 4 | 2,313 | 12, 9 of 9 | Every stream finished. **`gaps`, `responsiveness`, `recovery` and `run` fail,** all from 49 to 92 s, while the start of `lumara` raised the load average to 1,300 |
| The same with another seed, `time_scale` 3, and a load of 60 s instead of 70 | 3,690 | 14, 9 of 9 | Passes |
| One disk round on fixed lanes, embedded store | 844 | None | Passes |
| `fleet` on `lumara`, 12 sessions | | | Not ready after 300 s on those cores. So `fleet` had not run at full size |

The audit has no `time_scale`, so a wrapper slowed its clock for those two runs.

**Other kinds of request.** A throwaway script, which was not tested with planted defects, sent 14 requests to an idle cluster, once on each layout. It repeated them at the `flex` tier through 12 and 13 preemptions, and kills and pauses of stations and the store.
They were streamed and background Responses, required calls, `n = 3`, prompt lists with `echo`, partial stop strings, penalties, and a batch of six lines. Every event and result was equal apart from ids, times, epochs, tiers and cached tokens, and so was the usage.

**Satellites starve on shared cores.** Late satellites [raise their niceness](host-transport.md) to 12. Behind other programs' busy processes they then get almost no CPU, and stay late.
In the interrupted run all 32 had that niceness, the median lateness was 90 ms, and the controller began to replace working satellites. Give a host its own cores.

**The audit's own defects,** found in these runs:

- `deletion` took a replay that lasted over 1 s for new tokens. It now ignores the tokens that had arrived within 10 s of the `DELETE`, and a new planted defect shows that it still reports a `DELETE` without effect.
- The planted defects needed a stream that had met no error. They now merge a stream's connections.
- A scan of `/proc` for a launcher's processes did not finish in a minute on saturated cores.

## `fleet` on `lumara`

A tester who wrote none of the product or the audit ran this on b6ef2348, compiled, on real processes: bands, 400 sessions, four launchers and three etcd members on 24 cores of one machine.

    python -m audit run lumara --profile fleet --hosts 4 --sessions 400 --seed 1612 --duration 420 \
        --set emulation.time_scale=1.5 --output-directory DIR

**Every check passed, and all 49 planted defects were reported.** The audit has no `time_scale`, so a wrapper divided its `time.monotonic` by 1.5 and multiplied its event loop's timeouts by 1.5.
Times are therefore emulated seconds, including the wait for `Retry-After`. Only the limit of `process_exit` stayed at 10 wall-clock seconds. `--duration 420` shortens the profile's ramp and faults to 64%.
The cluster used 13 to 18 cores under full load. Its p99 lateness was 11 to 13 ms until the host pause, and 45 to 94 ms after it, so the latencies are no benchmark figures. The audit's client was at most 0.5 s late.

| Promise | Evidence, from 1,379 streams and 8,359 connections | Verdict |
| --- | --- | --- |
| 1. Tokens equal the reference | All 202,601 ids and state digests. Of the load's tokens, 80,415 were sampled, 50,953 had log probabilities and 8,901 a schema | Held |
| 2. Acknowledged tokens are saved and never change | All 202,311 tokens of the load replayed unchanged, with all satellites isolated, after a pause of two etcd members and SIGKILL of every launcher | Held |
| 2. In order, with no gap or duplicate | 434,361 readings of tokens | Held |
| 3. One epoch per token | Every token has a committed epoch, and each of 4,683 traces follows one plan | Held, but the epoch never changed |
| 4. Resume or refuse within 10 s | No wait for a token or an error exceeded 8.3 s, except for seven resumes that were sent to a paused host. Two of those took 10.2 and 10.7 s | Held, within the documented limit for a paused station |
| 4. No silent truncation | None. Connections broke or fell silent only at a killed or paused station | Held |
| 5. Link failures cost at most 1.5x | From 60 to 86 s, with 5% of the links down, the p50 was 514 ms and the p99 566 ms: 1.10x | Supported. The p50 stands in for a baseline run |
| A prefill without progress ends | The 12 connections that were open when all satellites were isolated ended within 8.6 s | Held |
| Streams continue after a restart | The 40 shortest had a new token within 10.7 s | Held |
| Idempotency, `DELETE` and usage | 105 races at two stations, and 51 deletions during the load. Usage was exact for all three keys | Held |
| Tiers | 17 preemptions, all of `flex` streams | Held |
| Refusals are retryable | 1,714 `overloaded`, of which 1,424 went to `flex`; 171 `generation_stalled`; 53 `no_lane_available`; no other error | Held |
| Nodes and the leader return, and no process outlives its launcher | `recovery` and `process_exit` | Held |

Faults overlap, and the rates before and after each cover 15 s. The last column counts the accepted connections that ended during the fault, without `overloaded`.

| Time, s | Fault | Tokens/s before, during, after | Connections that ended |
| --- | --- | --- | --- |
| 86 to 99 | Kill the five busiest satellites | 600, 574, 565 | Only those of the next row |
| 96 to 105 | Kill the busiest station | 588, 546, 566 | 93 broken |
| 111 to 121 | Kill the scheduler's station | 562, 566, 524 | 8 broken |
| 130 to 150 | Kill the busiest band, 66 satellites | 557, 518, 541 | 13 `no_lane_available` |
| 166 to 178 | Pause host 0: 264 satellites, 3 stations and an etcd member | 542, 308, 381 | 90 silent, 12 `generation_stalled`, 9 `no_lane_available` |
| 207 to 216 | Pause the busiest pair | 497, 549, 461 | None |
| 213 to 216 | Wipe the five busiest satellites | 536, 540, 458 | None |
| 220 to 227 | Pause the busiest station | 546, 428, 466 | 107 silent |
| 232 to 240 | Pause the scheduler's station | 453, 479, 524 | 10 silent, 5 `generation_stalled` |
| 245 to 248 | Wipe an etcd member | 477, 521, 562 | 4 `generation_stalled` |
| 251 to 261 | Kill the leading controller | 508, 576, 547 | 2 `generation_stalled` |
| 261 to 277 | Isolate the busiest band | 560, 546, 544 | 7 `generation_stalled` |
| 286 to 296 | Cut the busiest station's links | 550, 541, 498 | 1 `no_lane_available` |
| 299 to 307 | Isolate the scheduler's station | 532, 514, 469 | None |
| 312 to 318 | Cut 15% of the links | 492, 450, 527 | None |
| 338 to 357 | Kill host 1, of the same size, and restart it | 524, 361, 484 | 86 broken, 32 `generation_stalled`, 10 `no_lane_available` |
| 420 to 422 | Pause two etcd members, then kill every launcher | 549, 53, 0 | |

**An explicit refusal is not a quick resume.** Across their connections, 96 `default` or `priority` streams had no token for over 10 s, and 11 for over 30 s.
Ten of those 11 stalled at the host kill, and got `generation_stalled` up to 18 times. One still had no token 83 s later, when the load ended. See [the open bug](bugs/slow-region-recovery.md).
First tokens took 4.4 s at p50 and 47 s at p99, with retries. `flex` got almost no service after the ramp, as `api.md` says for this load.

**A second run, at `time_scale` 1,** had no wrapper, `--seed 1626` and `--duration 260`, so the same 17 faults were closer together and shorter. The cluster used 17 to 20 cores, with a p99 lateness of 100 to 170 ms after the ramp.
`slowdown` was inconclusive, at 530 and 796 ms, just over 1.5x. Every other check passed, and the 49 planted defects were reported.

- All 94,708 tokens equal the reference, all 94,666 of the load replayed unchanged, and usage was exact.
- No wait at a running station exceeded 8.8 s. Three waits took 11.0 to 11.2 s, because their station was paused during a stall. Promise 4 leaves that case to the client's 9.8 s timeout, which the audit's client omits.
- Output fell from 520 tokens/s at the band's kill, and stayed between 290 and 400 until the end. There were 2,657 `overloaded`, 464 `generation_stalled`, 29 `no_lane_available` and 5 `store_unavailable`.
- 110 of the 710 streams with a token, not counting three of `flex`, had a gap of over 30 s across their connections, up to 92 s. First tokens took 9 s at p50 and 117 s at p99.

**Not covered:** a change of epoch, a rollout or an upgrade; a baseline without link failures; fixed lanes and the embedded store; old disks, power loss, or a partition between hosts; separate machines; the gateway, batches,
Responses, tool calls, public prefixes, quotas, retention, drains and backups; and runs of over 7 minutes. `rollout`, `epoch_change`, `disk_recovery`, `stale_store` and `completion` had nothing to check.
