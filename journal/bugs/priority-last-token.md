# A priority request with one token left chooses an unusable fixed lane

**Found by** the independent test of KV pages and service tiers, on ce45783.

**Symptom,** simulated on `small` with fixed lanes, for `service_tier: "priority"` and `max_tokens: 1`:

| Case | `max_tokens` 1 | `max_tokens` 2 |
| --- | --- | --- |
| A request every 1.5 s of a rollout | 63 of 133 end with `generation_stalled` | 0 of 132 |
| That rollout after 200 s | Still waits for the outgoing model's streams | Complete |
| Requests after the drain of lane 0 has begun | 4 of 5 run on the drained satellites | 0 of 5 |

No token was wrong.

**Cause.** A stream's last token is never an input, so `Demand.remaining_count` is 0. `LaneChooser.choose_lane` multiplies it by the decode costs, which are infinite for unusable lanes.
The product is NaN, and `argmin` returns the first NaN. The same holds for a priority stream that moves before its last token: on real processes, one with `max_tokens` 2 retried a dead lane for 8.5 s.
In four simulated rollouts, retries did not finish within 120 s. All four pass if `remaining_count` is at least 1.

**Fix.** The request counts as at least one token. `test_priority_request_avoids_a_drained_lane[1]` failed before that.
