# Hosts exited if they restarted while an omitted host still ran

**Found by** the rerun of [the fence](rejoined-member-overwrites-store.md) on real launchers.

**How it showed.** Hosts a and b had started without the frozen host c. They restarted, c continued, and both exited with "has served another store".

**Cause.** A starting host took any running host with an earlier generation for the cluster, and its own directory for the wrong one. c learned of the later generation only from a host that had reached the store.

**Fix.** A host ignores the state of one that runs with an earlier generation of the same store id, and waits for it as for a missing host. That includes its time, which would turn the start into a rejoin.
If more than half of all hosts run so, the start exits as before. A running host exits once more than half of all hosts have a later generation of its store.

Not built: counting c as an answer, so that a and b start without the option. c's nodes would run beside theirs with the lost plans.

**Tests.** `test_host_restarts_while_an_omitted_host_still_runs` was the expected failure. It now passes the state through the launcher's handler.
`test_omitted_host_exits_once_most_hosts_restart_with_a_later_generation` has the other side. Both fail without the fix. The test of the refusal's message now has two running hosts, or another id.

**Rerun.** On three real launchers, only c exited, with and without the option on a and b. After its restart, the streams replayed.

**Cost.** Of two hosts, neither is a majority. The starting one then waits, and logs which host to restart.
