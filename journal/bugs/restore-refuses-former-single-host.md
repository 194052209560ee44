# A restore on a new host refused the former single host

**Found by** the independent test of the store fixes. In the documented move of etcd from one host to three, the first host exited with "has served another store" if the restore was staged on another host.

**Cause.** [The rule for a directory that last ran alone](foreign-witness.md) predates the store's id, and took any other generation for another store. A restore starts a generation.

**Fix.** A directory with an id exits under that rule only if the peer has another id. A peer without one is compared with all hosts before a node starts, as for any directory.

**Test.** `test_former_single_host_is_refused_only_for_another_id`. The reproduction script is ready in 5 of 5 attempts.
