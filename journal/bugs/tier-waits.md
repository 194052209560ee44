# Open: the slowest `priority` requests miss their limit

**Found by** the [runs of the tiers](../service-tiers.md#a-priority-requests-wait-on-lumara). Two limits were missed. Both now hold, the first only at the median: on a full `lumara` the ratio is 1.47 at p50 and 1.62 at p90 (measured).
The slowest requests probably share a pipeline with another one, or find no slot without a failed link. Only a full-size run shows that.

| Limit | Result | Cause | Fix |
| --- | --- | --- | --- |
| A short `priority` prompt waits at most 1.5 times as long as on an idle fleet | 1.59 times with every seat of `lumara` taken (measured), and 3.4 times on `small` with bands (simulated) | The remaining spares are at the poles, where hops are long. Without any, a prompt got only the lanes' idle time. The free slots were on failed links | [It preempts decoding, and avoids such slots](../service-tiers.md#urgent-prompts-on-the-lanes-boards) |
| `flex` work changes the others' p99 ITL by under 2% | Up to 2.7% with 133 sessions on `lumara` (calculated), and 8% on fixed lanes in one seed (simulated) | On bands, flex streams took the fast lanes' slots and the third members. On fixed lanes, the figure was one seed's chance | [Flex gets lanes of its own](../service-tiers.md#flex-on-lanes-of-its-own) |

**Tests.** `tests/station/test_tier_waits.py` checks the first limit at the median. `tests/station/test_flex_admission.py` checks only the placement of flex streams, because each sample of a p99 needs minutes of simulation.
