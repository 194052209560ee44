# Bug 403: on several hosts, a restore after the loss of the store never loaded

**Found by** the independent storage test. With etcd all hosts waited, and with the embedded store those without the backup exited. A restore that was staged on every host looped in one run of three.

**Cause.** Only the host with `pending-restore` knew of it. The others' members waited for the lost log, and concurrent restores aborted each other.

**Fix.** Launchers tell each other of a pending restore or `--accept-stale-store`. All members may then start without the witnessed writes, and no launcher uses the store until every such decision is applied.
Hosts apply theirs in the order of the cluster file, and different backups are refused. Another host's decision does not let a member ignore a host that fails to answer.

**Test.** `test_restore_that_some_hosts_have_staged_loads_after_the_loss_of_all_members` failed on 022d613. The reproduction scripts `restore_after_store_loss_on_several_hosts`, on both stores, and `restore_never_finishes --every-host` exit 0.

**Cost.** A file that is staged on three hosts is loaded three times.
