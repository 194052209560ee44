# After the loss of one host, the other two could not be restarted together

**Found by** the independent test of the operator's tools. Two hosts with current etcd disks waited without end, also with `--accept-stale-store`, and no backup could be made.

**Cause.** Every start of the whole cluster waited for every host, with no override.

**Fix.** With the option, the hosts wait 20 s and start without the missing ones. Without it they still wait, and the log names the hosts and the option, because a missing host may have the only current disk or witness.
The missing host may also still run, so it now [exits](116-accepted-loss.md) if it returns to another generation.

**Test.** `test_no_host_keeps_running_across_an_accepted_loss` starts two hosts while the third is paused. The reproduction script `operator-cold-start-needs-lost-host` exits 0.

**Cost.** With the option, a host that starts over 20 s late is not consulted.
