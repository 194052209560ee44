# A host that died during a cold start blocked the others

**Found by** the independent test of the storage fixes, on fa76de4. Two hosts with `--accept-stale-store` still waited 80 s after the third was killed while it started (2 of 2).

**Causes.** The launcher waited for the nodes of every host that had ever answered. If the lost host had the option too, the others also waited for it to apply that.

**Fix.** Under that option, a host that has been unreachable for 20 s is omitted, as one that never answered, and its pending option is dropped. Without the option, the log names the host and the option.

**Limit.** A lost host with a pending restore stays awaited, and the log names it. It may only be paused, and would then replace the streams while the others serve. A restart of the others omits it.

**Test.** `test_only_an_accepted_start_omits_a_host_that_is_lost_meanwhile`. On real processes with etcd, two hosts were ready 26 s after the kill, with and without the option on the third, which then rejoined.
