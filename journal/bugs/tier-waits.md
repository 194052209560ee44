# Open: `flex` work misses its limit

**Found by** the [runs of the tiers](../service-tiers.md#a-priority-requests-wait-on-lumara).

| Limit | Result | Cause |
| --- | --- | --- |
| A short `priority` prompt waits at most 1.5 times as long as on an idle fleet | 1.59 times with every seat of `lumara` taken (measured), and 3.4 times on `small` with bands (simulated) | The remaining spares are at the poles, where hops are long. Without any, a prompt gets only the lanes' idle time |
| `flex` work changes the others' p99 ITL by under 2% | Up to 2.5% with 133 sessions on `lumara` (calculated), and 8% on fixed lanes in one seed (simulated) | Not known. On bands, flex streams probably take the room of third members |

**The first row is fixed:** [short priority prompts preempt decoding](../service-tiers.md#urgent-prompts-on-the-lanes-boards), and `test_priority_wait_behind_a_full_backlog[bands-replies]` passes.

**Test.** The second row has none, because each sample of a p99 needs minutes of simulation.
