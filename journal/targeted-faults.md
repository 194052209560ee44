# Reaching the seeds' rare situations

All figures are simulated runs from source. Times are CPU time on a busy host.

## The problem

Three tests ran random seeds in turn, up to 100, until each situation of `band_coverage.py` had occurred. The one on bands exceeded its timeout of 600 s on a busy host.
The first guess was that an observer no longer saw its event, or that the product had stopped doing something. Neither was true: every situation still occurred, but some rarely.

| Random seeds | The rarest situations, and how many seeds reach each |
|---|---|
| Bands 3 to 26, without replicas, 13 s each | Fork 2 (first in seed 25), lost first stop 2 (first in seed 21), full KV memory 2 |
| Bands 3 to 14, with replicas | Lost first stop 1, third member dies 1 |
| Replicas 0 to 6 | Lane and replica lost 0, token on a replica in a rollout 1 |
| Cells 0 to 5 | Lost scheduler 1 |

Any change of a timing shifts the draws, so a list of good seeds would not last.

## Options

A targeted fault waits for a situation's precondition, such as a group of three with a pass, and is repeated until the observer has counted the situation.

| Option | Result |
|---|---|
| Targeted faults on top of a seed's random faults and settings | None of 6 replica seeds reached everything, and most had 1 to 4 targeted faults. A random fault of 20 s, or 30 MB of KV memory, left few streams with a complete replica |
| Targeted faults alone, on fixed settings, after 2 or 3 unchanged random seeds (chosen) | Each of 6 replica seeds missed at most one situation, which in 4 was the rollout that they do not have |

What failed on the way:

- With `spare_price = 0` nearly all groups have three members, and only a pair slides. Odd seeds now have pairs.
- Dropping the frames of a group's link gave a fork in 2 of 6 seeds. Killing the middle one of three members gave one in 3 of 3, with at most one other target.
- Some runs had no suitable constrained stream, so 45% of the targeted runs' requests are constrained.

"Full KV memory" is forced by lowering the capacity of idle satellites' caches for 4 s. The random seeds reach it with real rows.

## The result

Each test ran with its seeds offset by 0, 102, 204 and 306, which stands for a shift of all draws. All 12 runs reached every situation and kept every promise.

| Test | Targeted seeds needed, of at most 6 | Time |
|---|---|---|
| Bands | 1 to 3 | 48 to 71 s |
| Replicas | 0 to 1 | 44 to 62 s |
| Cells | 0 to 1 | 31 to 53 s |

The cost: CI runs fewer random seeds than a long scan did. `run_seeds` remains the tool for long ranges.
