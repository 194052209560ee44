# Bug 306: streams were preempted while seats were free

**Found by** two independent tests of 022d613: in a failover of the scheduler, and with no fault while a key waited for its own long prompts.

**Cause.** The queue took every wait of 0.5 s as proof that the cluster is full, and doubled its preemptions in each further round.

**Fix.** Preemption needs evidence that it would help. On bands, that is a report from the scheduler, at most 1 s old, that a stream found no seat,
and the waiting key must not be backlogged. Fixed lanes had the same mistake: a key that is itself prefilling now preempts only for a slot or memory, and not for prefill time.
Congested hosts, which admit nothing whatever is preempted, no longer count either.

**Tests.** `test_scheduler_failover_preempts_no_stream` and, in both layouts, `test_key_that_waits_for_its_own_prompts_preempts_no_stream`. The latter asserts that the
backlogged request is refused, so its trigger is certain. All three fail on 022d613. The reproduction script `scheduler_failover_preempts` exits 0, with 0 of 8 streams ended.
So does `backlogged_key_preempts_other_key`, but all its prompts were admitted in my run, so it proves nothing.

**Cost.** On bands, the first preemption can wait for one more heartbeat, which is 0.5 s.

## Prefill time on fixed lanes

**Cause.** A station knew only its own prefills, so a key whose prompts ran at one station still preempted for prefill time from another. And the victim was the key with
the most streams, whether or not it prefilled: in the simulator, a third key's long prompt ended 4 of 8 decoding streams, left the 4 prefills running, and was refused.

**Fix.** `LaneLoads` names the keys that prefill. A request that lacks only prefill time preempts only those keys, and none if its own is among them.

**Tests.** `test_key_that_prefills_at_another_station_preempts_no_stream` and `test_key_that_waits_for_prefill_time_preempts_only_the_key_that_prefills`. Both cases ended
decoding streams before the fix. Both were found in the simulator, and neither was run on real processes.

**Cost.** The scopes in each `LaneLoads`. A key that prefills loses its newest stream, which need not be the prefilling one.
