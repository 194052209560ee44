# A wipe of a node on its own disk stopped the host

**Found by** the independent test of the operator's tools, with `store-1` as a symbolic link.

**Cause.** `shutil.rmtree` raises for a link or a mount point. That ended the supervisor, and every node with it.

**Fix.** The wipe deletes the directory's content, logs what it cannot delete, and removes the directory only if that is possible. My first version always kept the directory, which `test_wipe_erases_the_disk` caught.

**Test.** `test_wipe_empties_a_directory_that_is_a_link_to_another_disk`. The reproduction script `operator-wipe-stops-cluster` exits 0.
