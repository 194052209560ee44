# Bugs 301 and 302: recovery sustained its own overload (open)

**Found by** our own runs, and again by the independent full-size test: on 022d613 two link cuts of 20 s took `faults` from 555 to 63 tokens/s, and it ended near 250.
The loss of one host of eight had once done the same for good.

**Cause**, from the independent design review. A congested station ends its stalled streams. Their clients resume at once, a resume passes every gate of admission, and each copies its rows to eight new holders.
The copies keep the hosts congested.

**What is changed.** The scheduler seats a resume only while fewer than 16 streams, or 4%, rebuild their rows. A key with a waiting resume gets no new prompt seated.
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
- Two resumes broke promise 4. That is [a bug of its own](bug-late-station-deadline.md).

Run 2, at c9a4b41 on 26 cores beside other work, **failed** too, with a mean steal of 6.3 cores and a p99 lateness of 376 ms. Promises 1 to 4 held. The new verdict failed it for its last 30 s, and for one hung first prefill.

| Seconds | 30 | 60 | 210 | 270 | 300 | 345 | 405 | 465 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s in the next 15 s | 226 | 40 | 141 | 471 | 154 | 140 | 271 | 111 |

The first fall, in the ramp, had no fault, and one sample showed 60% steal. Output then tripled within a minute. But this time the 15% cut did take it to a third, so the bound alone is not the fix.

**Still open.** `test_short_congestion_turns_no_decoding_stream_into_a_resume` is an expected failure. Next: let a shed stream keep its seat and holders, and measure on a host without steal.
The case of 302, eight launchers with one paused and one replaced, has not been run.

**Cost.** After a mass failure, resumes get `overloaded` until their turn: 1,838 such errors within one minute in run 1.
