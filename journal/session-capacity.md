# The sessions that fit

`plan` gave a roofline of 1,117 tokens/s for `lumara`, which suggests over 700 sessions. Measured on fixed lanes at 8b50e60, 400 sessions
were 99% on time, and 500 were 76% on time with 196 refusals.

The roofline omits the redundant work during exchanges, the prompts, and the variation of the load. `placement/capacity.py` adds them:

1. A token costs its decode time plus 70 / 215 prompt positions. Admission fills a board to 95.5%.
2. Little's law turns the token rate into sessions, with the token time and the 25 s pause.
3. A margin of two standard deviations, of the square root of the count each, removes about 9% at this size. I chose two with the measured range in mind,
   so the agreement on `lumara` is no independent check.
4. Unsharded passes arrive at a board in no fixed phase. An M/D/1 wait within the on-time budget then limits the utilization.

| Scenario | Calculated | Evidence |
| --- | --- | --- |
| `lumara`, fixed lanes | 462 | Measured: between 400 and 500 |
| `lumara`, bands | 438 | Measured: no refusal at 400. The limit was not searched |
| `strip` | 52 | Simulated at 8b50e60: 49 sessions are all on time |
| `lumara-fast` | 636 | Measured at 8b50e60 on late hosts: 800 are 97% on time, and 1,600 are 25%. So the M/D/1 term is at least 20% too pessimistic |
| `lumara-small-memory` | 549 | Measured: 400 are 99% on time, with the median board 55% busy. The limit was not searched |

## The limit, and the satellites that a load needs

One figure did not say what to buy. The capacity is now a count per resource, and the least names the limit. Two resources were missing:

- **KV memory.** A running stream reserves its history, prompt and reply. Long replies run longer, so their mean there is 483 tokens and not 215, and a stream takes 838 rows.
  With 200 MB, `small` was given 55 sessions, and serves fewer than 20.
- **Pairs.** A band's lanes came from the share of scheduled links, which ignored dead satellites. They are now disjoint pairs of live neighbors, in the ring that has the fewest.

| Option for the fleet size | Verdict |
| --- | --- |
| Scale the count by the load | Used only beyond 10,000 satellites. It cannot answer a capacity of 0, although shorter links cure some: with a budget of 0.5 s, `lumara` serves none, and 41 × 38 serve 656 (calculated). For 100 sessions it gives about 260 satellites, where the search stops at 528 |
| Bisect over all shells | Not built. Planning 10,000 satellites takes 4 s (measured), and the capacity is not monotonic, because lanes tile and the layout changes |
| Plan the scaled shell, and correct it up to 7 times | Built. The answer is a shell that `plan` itself confirms. One trial is usually enough to grow |

Element sets cannot be scaled, so their trials are Walker shells with the fleet's altitude and inclination. Slow boards at first took 22 s to be refused, on ever larger shells.
A pair's arithmetic alone now rules them out. `plan` also chose the layout twice, and now does so once.

With dead satellites, each fixed lane's repair first counted the memory of all other lanes again, and ranked every satellite for each expert. A trial of thousands of satellites
then took minutes: `small` with 99% dead needed 228 s to be refused. The repairs now share one ledger, and try the member's substitute first, which gives 24 s. The plans of four
scenarios are byte for byte the same, and `lumara-fast` with 5% dead is planned in 0.6 s instead of 2.7 (all measured once). Its search for 2,000 sessions is the slowest
that remains, at 24 s, because the capacity jumps there.

Measured once each, on one core of a busy host: `--sessions` takes 5 to 7 s on `small` and `strip`, 6 s for a million sessions on `lumara`, 13 s for 1,000 on OneWeb,
and 19 s for that budget of 0.5 s. About 4 s of each are imports and the model's profile.

### Against the simulator

`chat` for 300 s, simulated once each with the node code of 6d5362c. No constant was changed after these runs.

| Scenario | Calculated capacity | Sessions: on time, refusals |
| --- | --- | --- |
| `small` | 55, by queueing | 55: 99%, 0. 80: 57%, 87 |
| The 9 × 10 shell that `small --sessions 90` suggests | 90 | 90: 96%, 0 |
| `small` with 200 MB of KV memory and a context limit of 1,024 | 10, by KV memory | 10: 100%, 0. 20: 56%, 35. 40: 23%, 202 |
| `strip` on bands | 45, by board time | 30: 100%, 0. 50: 100%, 0. 70: 31%, 54 |

The warning, for one stream with a short context on `small`, simulated once each:

| `board.gflops` | Calculated median, and p99 at the context limit | Warning | Simulated p50 / longest gap | `generation_stalled` |
| --- | --- | --- | --- | --- |
| 1.2 | 3.9 s, 5.5 s | No | 3.7 / 4.2 s | 0 |
| 0.7 | 6.3 s, 8.8 s | Yes | 6.8 / 7.7 s | 0 |
| 0.5 | 8.5 s, 12.1 s | Yes, and a capacity of 0 | 8.3 / 26 s | 21 |

It covers one stream. A loaded lane is slower, and is not warned of.
