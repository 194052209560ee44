# An old disk repeated a finished restore

**Found by** the independent test of the storage fixes. One host returned from a snapshot that still had `pending-restore`, and the next start deleted every later stream.

**Cause.** The file's existence counted as the operator's present decision.

**Fix.** `orbitmesh restore` draws an id, and the restore's last transaction records it in the store. A start ignores a pending restore whose id is there. The file's digest would not do, because an operator may restore one backup twice.
A restore that 022d613 staged has no id, and loads as before.

**Test.** `test_old_disk_does_not_repeat_a_restore_but_the_operator_can`. The reproduction script `disks-old-disk-repeats-restore` exits 0 on both stores.
