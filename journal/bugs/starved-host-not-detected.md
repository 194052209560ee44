# A severely starved host was never counted as lost

**Found by** an independent tester. With a fifth of a core for one of 16 hosts, `lumara` lost over 60% of its output, and the status said `serving`.

**Cause.** The launcher took the median lateness of the events. After a wait of 0.5 s a satellite's clock jumps, and its backlog counts as punctual. So the longer the waits, the lower the median.

**Fix.** The supervisor [counts the satellites that wait](../cpu-shortage.md), which no jump hides. `GET /status` has `starved_hosts`, and the service is `degraded`.

| Run | Result |
| --- | --- |
| The tester's script, real processes | Before: not logged within 40 s. After: logged. A later run beside two simulations on its 3 cores failed in its set-up, where not all 12 streams got a token in 60 s |
| One of 16 hosts at 20% and at 2% of its need, simulated | All its satellites were lost within 5 and 15 s, with no error and a longest gap of 7.0 and 7.8 s |
| `lumara` on 17 machines, one with a fifth of a core | Named within 10 s. Output fell from 600 to 408 to 480 tokens/s after 15 s, **which misses the required 85%.** Two machines with much steal [became late too](several-starved-hosts.md) |

**Tests.** `test_host_whose_satellites_wait_for_seconds_is_starved` and `test_starved_host_counts_as_lost_until_its_next_trial`. A quarter of the fault seeds on bands now limit a host's CPU.
