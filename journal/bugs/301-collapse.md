# Bugs 301 and 302: recovery sustained its own overload (302 is open)

**Found by** our own runs, and again by the independent full-size test: on 022d613 two link cuts of 20 s took `faults` from 555 to 63 tokens/s, and it ended near 250.
The loss of one host of eight had once done the same for good.

**Cause**, from the independent design review. A congested station ends its stalled streams. Their clients resume at once, a resume passes every gate of admission, and each copies its rows to eight new holders.
The copies keep the hosts congested.

## First attempt: a bound on resumes

**What it changed.** The scheduler seats a resume only while fewer than 16 streams, or 4%, rebuild their rows. A key with a waiting resume gets no new prompt seated.
The 16 is the review's guess, and is not tuned. Moves from lost lanes stay unlimited, since a stream that cannot move becomes a resume, which costs more.
The fixes of bugs 202, 203, 209 and 210 remove other loops. `test_resumes_are_seated_in_turn_and_before_new_prompts` fails on 022d613.

**The reruns** are `orbitmesh bench lumara --workload faults --store etcd`, on real processes. I did not first reproduce the collapse on this host, so they have no control.

Run 1, at d0222d6 on 30 cores, **failed.** The hypervisor took 9 to 17 cores during the ramp and 2 to 11 up to 320 s, and p99 lateness was 254 ms. No token was wrong, and promises 1 to 3 held.

| Seconds | 135 | 225 | 285 | 315 | 345 | 390 | 435 | 465 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s in the next 15 s | 557 | 22 | 333 | 391 | 206 | 198 | 384 | 149 |

- Output rose through the 15% cut at 285 s, which used to start the collapse, and it came back from 22 to 333 tokens/s within a minute. It never regained 90%.
- The deepest falls came with bursts of `overloaded` for running streams, 131 and 106 in 15 s. The second had no fault at all. So shedding is still an amplifier:
  a few late seconds turn a third of the streams, which needed only a restart on their own holders, into resumes.
- Two resumes broke promise 4. That is [a bug of its own](late-station-deadline.md).

Run 2, at c9a4b41 on 26 cores beside other work, **failed** too, with a mean steal of 6.3 cores and a p99 lateness of 376 ms. Promises 1 to 4 held. The new verdict failed it for its last 30 s, and for one hung first prefill.

| Seconds | 30 | 60 | 210 | 270 | 300 | 345 | 405 | 465 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s in the next 15 s | 226 | 40 | 141 | 471 | 154 | 140 | 271 | 111 |

The first fall, in the ramp, had no fault, and one sample showed 60% steal. Output then tripled within a minute. But this time the 15% cut did take it to a third, so the bound alone is not the fix.

## Second attempt: a timeout on a late host is no evidence

**Reproduction.** 150 sessions on 5 to 9 cores did not collapse, so I needed the full fleet. The setting that did is `faults` with etcd, interpreted, at `time_scale` 2.5 on 9 cores, which equals about 22.
Temporary counters gave the cause of each copied row, each computed position and each error. Other work shared the host, steal differed between runs, and each row is one run.

| Version | Tokens/s after the warm-up | In the 30 s from 100, 280, 340 and 430 s | Refusals | Verdict |
| --- | --- | --- | --- | --- |
| 18477b8 | 289 | 434, 252, 186, 297 | 2,504 | Failed |
| a490cef | 358 | 557, 334, 224, 332 | 1,231 | Passed |
| b042118 | 365 | 472, 361, 221, 367 | 801 | Passed |

**A wrong guess.** I first let stalled streams restart instead of shedding them, since a restart copies nothing. In a shorter run, the 15% cut then took output to 93 tokens/s.
Stations restarted 16 streams per second, the late holders missed their 1.7 s, and 1,060 timeouts in 10 s each made a satellite unusable for every stream.
Streams lost their seats, and 7,700 positions were recomputed although no row was lost. So shedding had hidden a worse loop.

**The causes, and their fixes** (a490cef, 9d473ce and b042118; the four of a490cef were not measured separately):

| Cause | Fix | Test |
| --- | --- | --- |
| A stalled stream was shed or restarted, and both add load | On bands it waits for up to 15 s. Only 3 per station restart, and their reports show when congestion ends | `test_stalled_streams_wait_for_the_end_of_congestion` |
| A late reply made its holder a suspect for the whole fleet | No timeout runs during congestion, and a recently congested station reports no suspect | `test_late_replies_make_no_holder_a_suspect` |
| In a partition, stations suspected every holder on the other side, which displaced that side's healthy streams | The scheduler ignores a suspect that its station has no route to | `test_station_makes_no_suspect_of_a_satellite_beyond_a_lost_plane` |
| Seated streams bypassed the recovery limit: a partition started 19,600 positions at once, and they ran on after it had healed | They get workers under that limit, and a resume first tries the rows that have returned | `test_seated_streams_that_lose_their_rows_get_workers_in_turn`, `test_resume_of_a_partial_rebuild_uses_the_rows_that_have_returned` |
| After a fault, 100 waiting prompts started together, saturated the host, were all shed after 10 s, and started again | A late satellite stretches its prefill, as on fixed lanes, and a prompt that makes progress is never shed | `test_late_satellites_slow_the_prompts_of_a_band`, `test_congested_hosts_end_no_admitted_stream_of_a_burst` |

Each of these tests fails without its fix. Those of the workers' limit and of the stretched prefill were run that way only later: all 24 streams got workers instead of 16, and the late prompt took the same 3.7 s.
The resume's second source caused [a regression](shared-prefix-restarts-prefill.md).

**The original case** at f77f24d, on 32 cores at `time_scale` 1 and extended to 640 s, passed. It had 1.1 cores of steal and a p99 lateness of 94 ms. Promises 1 to 4 held for 283,529 tokens.

| Tokens/s from | 100 to 280 s | 280 | 310 | 340 | 400 | 460 | 520 | 550 | 580 | 610 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In 30 s | 552 | 491 | 398 | 292 | 347 | 450 | 477 | 507 | 505 | 526 |

The last fault ends at 440 s, so output was back at 90% after 110 s. The margin is small, and the earlier failed runs had far more steal.

**Bug 302 is still open.** The independent history check ran at f77f24d with eight launchers on one 32-core machine, etcd and 400 sessions of every kind of request.
One host was paused from 140 to 200 s, and another was killed at 270 s and replaced. 203,135 tokens equalled the reference, none was lost, and no connection waited over 10 s.
But output was 458 tokens/s before the faults and 234 from 420 to 540 s, and did not rise. The machine was at its limit before the first fault, with a p99 lateness of 60 ms, and I have no control without faults.
53 of 1,283 requests were unfinished 300 s after the load. That figure is confounded, because the test suite ran on the same machine in those 300 s.
The check also flags usage. Its counts of requests and prompt tokens are 2 to 6% higher than the cluster's, probably because it bills each choice, and I have not confirmed that.

**Cost.** After a mass failure, resumes get `overloaded` until their turn: 1,311 such errors in the full run. A stream whose pass is really lost during congestion waits up to 15 s longer,
with an error every 8 s. On a saturated host prompts take up to four times as long, and about 20 fewer streams decoded at once in the reproduction.

**Not built.** During a partition, packets without a route are rerouted up to 68,000 times per second. A rebuild that has started does not return to rows that come back later.
