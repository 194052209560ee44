# Late satellites got a low priority, and then stayed late

**Found by** [the audit](../promise-check.md) on shared cores: no token for 120 s.

**Cause.** The launcher lowered the satellites whenever they were late, to protect the stations. Behind other programs, that kept them late.

**Fix.** The supervisor [raises the stations](../cpu-shortage.md) instead. It lowers the satellites only if a ground node has waited 0.5 s during a pause, and for 5 s. A host without ground nodes never does.
Without `CAP_SYS_NICE`, Linux permits neither the raise nor the return, so that one lowering then lasts until a restart. The audit's case was not run again.

**Tests.** `test_station_has_precedence_during_a_shortage_and_satellites_keep_their_niceness` and `test_satellites_yield_only_while_a_station_waits`.
