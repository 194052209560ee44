# A launcher could ignore SIGTERM, and a drain failed after a host's stop

**Found by** CI, in one run of `test_cluster_survives_the_drain_and_the_replacement_of_a_host`. `drain` failed just after host b had stopped, and in the teardown host a still ran 60 s after its SIGTERM.
CI kept no log, so the causes below are the ones that reproduce both symptoms.

**Causes.**

- Host b had etcd's leader. A drain gave up at its first failed store call, so it got a 503 during the election (3 of 3 with the leader moved to b).
- aiohttp's total timeout enters its timer twice, and turns a cancellation that arrives in the same or the next loop iteration into a `TimeoutError`. The task took that for a failed call and looped on,
  and the launcher waited for it forever. Without a quorum every call ends in that timeout, and the last host cancels its tasks just after one.
- The launcher also waited for its threads, such as a model's download for `deploy`, and the 45 s of a drain were checked only between store calls.
- The last host drained because a stopped peer counts as reachable for 3 s.

**Fix.** HTTP clients use `asyncio.timeout`. Drains retry a store call for 10 s, as backups do. The drain of a shutdown ends after 45 s in any state, and as soon as no peer is reachable.
5 s after it has canceled its tasks, a launcher stops its nodes and exits, whatever still runs.

**Wrong guess.** The timeout looked like the first failure. It only replaced the drain's exception. Canceling repeatedly was rejected: a nested task group forwards only the first cancellation.

**Cost.** With the store down, `/drains` answers 503 after 10 s. The last host of an etcd cluster stops in 3 s instead of 1.8 s.

**Tests.** `tests/runtime/test_shutdown.py`. With the leader moved to b, the drain now succeeds on real processes (3 of 3).

With each iteration of the launcher's loop delayed by 0.25 s and etcd paused, 2 of 5 stops hung before the fix, and none of 5 after it.
