# Remote KV replicas

## The problem

Every holder of a stream was in one band. At 6d5362c, the loss of two bands under `chat` stalled 81 streams for over 10 s, and some for minutes (**real processes**),
because they recomputed all their rows. The targets: 95% of those streams get a token within 10 s and all within 30 s, output stays above 80% in every 20 s,
and plain `chat` costs under 3 ms more CPU per token.

## Decisions

Only the first row compares measured options, in a reviewer's **simulated** prototype. The others are reasoned or calculated.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Copy first, or decode first | Decode on the replica: 75 of 76 streams within 10 s | A copy to a slot first: 22 of 40 |
| The replica's run | Its own, so restarts and moves of the lane leave it alone | More holders of the lane's run, which every restart would open again |
| Its row count | Learned at the failover, from the ordinary reply | A report every 2 s: one long route per token, for a number that only a failover needs |
| Its lease | Renewed by the writes | The station's renewals, a fifth as many packets as the writes |
| Memory | Outside the scheduler's budget. A satellite closes a replica for any other run | Counting it would leave no empty satellite for a long context |
| The lane after a failover | Not among the band's lanes, until the stream has a slot | The search of base indexes has no solution with two lanes on one pair, so the band would offer no slots |
| When to fail over | Wherever the stream would otherwise start a prefill | A rule for each cause: a report of the scheduler, a timeout, restarted holders, a resume elsewhere |
| A short tail | Decoded again, in every recovery | A prefill first copies all other rows to its workers |
| The next turn's replica | The previous one, whose pages are cached | In `chat`, a turn starts with 355 positions and adds 215, so copies would cost more than writes (calculated). Not measured alone |

## Results

`lumara` with 400 sessions of `chat`, a ramp of 80 s and seed 7, on **real processes** at `time_scale = 2` on 16 cores. Every token was verified. There is one run of each,
and the cost is that of 40 s at the peak. The first tokens are of the requests from 50 to 110 s.

| | Without replicas | With replicas |
| --- | --- | --- |
| ITL p50 / p99 / p99.9, ms | 521 / 562 / 685 | 522 / 564 / 724 |
| First token p50 / p90 / p99, s | 4.6 / 12.7 / 34.9 | 4.8 / 12.8 / 35.7 |
| CPU per token, ms | 27.1 | 27.0 |
| Of that: satellites / stations / store | 21.4 / 4.6 / 0.94 | 21.8 / 4.2 / 0.83 |

Replicas cannot make the store cheaper, so the host was about 10% faster in that run. Corrected by that, they cost about 2.8 ms, and otherwise nothing. One pair of runs cannot say more.
A token adds two writes and two forwarded ones, so four wake-ups of an interpreter. Under 0.2% of the writes were dropped.

The two busiest bands, killed for good:

| Run | Streams | Within 10 s | Within 30 s | Longest gap | Lowest output in 20 s |
| --- | --- | --- | --- | --- | --- |
| A third of `lumara`, **simulated** | 15 | 100% | 100% | 3.7 s | 78% |
| A third, **real processes** on a saturated host (lateness p99 90 ms) | 14 | 79% | 93% | Over 30 s | 65% |
| `lumara`, **real processes**, before the first fix below | 47 | 79% | 100% | 20.4 s | 75% |

**These runs miss the 95% within 10 s and the 80% of output.** One of the two later runs meets the first.

One of eight launchers, with `benchmarks/lost_host.py` on a third of `lumara` (**real processes**). The host had no station and no etcd member. Other work saturated the cores
(lateness p99 180 ms), so this shows only that tokens stay right. **The targets are missed, and there is no run on quiet cores.**

| Fault | Streams | Within 10 s | Within 30 s | Lowest output in 20 s |
| --- | --- | --- | --- | --- |
| Paused for 60 s | 11 | 36% | 64% | 10% |
| Killed and replaced, 20 s later | 6 | 0% | 17% | 13% |

### On a quiet machine

b859eb9 with eec5676's constants, with and without replicas, alternately on an otherwise idle 32-core machine, at `time_scale` 1 and seed 21 (**real processes**, one run each). This precedes the fix of the failover's timeout.

| | Without | With |
| --- | --- | --- |
| `chat`, 280 s: ITL p99 / p99.9, ms | 567 / 854 | 567 / 768 |
| First token p50 / p99, s | 4.0 / 16 | 4.1 / 15 |
| CPU per token, ms | 25.3 | 26.0 |
| `lost-region`, 230 s: streams of the two bands | 44 | 45 |
| With a token within 10 s, and within 30 s | 0%, 11% | **98%, 100%** |
| Longest gap, s | 67 | 19 |
| Lowest output in 20 s | 52% | **79.5%** |
| Connections that ended with an error, and refused requests | 389, 309 | 5, 9 |
| Steal, cores | 0.0 | 2.3 |

**A second run with replicas was much worse.** At faf2f31 with seed 35, on another 32-core machine with 1.7 cores of steal and a p99 lateness of 45 ms, 75% of 44 streams had a token within 10 s and 91% within 30 s.
The longest gap was 70 s, output fell to 59%, and 104 connections ended with an error. No token was wrong. We did not separate the seed, the host and the commits in between.
The loss saturates the host in every run, so the CPU that recovery takes is the first thing to measure.

## What failed

- **One timeout ended a failover.** The launcher needs about 2.5 s to kill 132 processes, and routes crossed the region for a few seconds more. Nearly every stream failed over, yet 10 took
  10 to 20 s, as a rebuild would. I inferred that their requests to the replica were lost; that run kept no timelines. A replica that is not reported as lost may now be silent for 4.5 s. The simulator kills a region in one instant, and did not show this.
- **The scheduler dropped a replica just when it was needed,** because one of its satellites was lost with the lane. The last complete replica now stays a candidate while its rows are cached.
- **Rows that returned after a pause were used only by luck.** The lane tried one copy for 3 s, and the replica's writes revealed the loss sooner. It now tries again when the holders return.
- **The piece check raised a false alarm** in seed 0 once timings shifted. Shares that no step uses had filled its table.

[The recovery from a lost region](region-recovery.md) continues from these runs.
