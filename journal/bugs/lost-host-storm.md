# Fixed in simulation: a lost host caused a storm of repeats and restarts

**Found by** an independent run of `lumara-10x`: the loss of one host of 75 cost 40% of the output, and only 55 of 1,417 restarts had a lane on it. That run was not repeated.

**The cheapest setting** is simulated: 12 planes of `lumara` with a model of 4 layers on slower boards, 120 sessions of which most use one station, and 16 hosts that each have 1.5 times the busiest one's need. One host is killed.

**Causes.**

- Hosts that were late from the recovery counted as lost too. That moved their load to the next ones, and two that are not adjacent cut the shell in two. This led in the simulation, but not on `lumara-10x`, where no host counted as starved.
- Late relays make no sender late, so no station was congested. Each stalled stream asked its eight holders for tokens through those relays, and restarted. I infer that these were the stations' 26,000 frames per second.

**Fix.** A burst of over 20 stalls without a reported loss, or a lasting one per second, is congestion. A congested station asks only the first group for tokens. No host is taken out within 15 s of another's loss, or as the third of its cell,
and one whose loss would split the shell only gets no work. Late hosts [pause their streams](../cpu-shortage.md).

| Version, one seed | Tokens/s before, and 30 to 35 s after | Restarts of other lanes in 30 s | Errors |
| --- | --- | --- | --- |
| 7519c25f | 255, 63 | 82 | 259 |
| Pauses, with a guard that let several hosts through at once (another host was killed) | 255, 126 | 71 | 148 |
| The guard for each host | 255, 208 | 9 | 3 |

Conversations end during these runs: with one lost host and spare CPU, a similar load also fell by a fifth. The limits of two hosts and one stall per second came later, from [the runs on real machines](several-starved-hosts.md), where a host's loss beside late ones still cost most of the output.

**Not changed.** Routes ignore load, each `HolderAbsent` still sends a plan to all workers, and the floods of a loss were the most frequent message in its first 5 s.

**Tests.** `test_burst_of_unexplained_stalls_is_congestion_and_causes_few_requests` and `test_second_host_is_taken_out_after_the_recovery_and_keeps_the_shell_connected`.
