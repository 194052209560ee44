# The embedded store's old disk repeats a restore (open)

**Found by** the independent test of the storage fixes, on fa76de4. A disk from between `restore` and the next start repeated the restore, and a later stream got 404 although another host had a current witness (2 of 2).

**Cause,** from reading the code. Only the store records the id of an applied restore, and it is rolled back with the same disk.

**Not fixed, and not yet attempted.** The other hosts must remember that id too.

**Test.** `test_old_disk_of_the_store_accepts_no_loss_for_a_finished_restore`, an expected failure. It shows the mechanism without a cluster.
