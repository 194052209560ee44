# Bug 612: a launcher crashed without the stations' hosts, or after a restore by root

**Found by** an independent tester, on real processes. A host that restarted while the stations' host was down exited with `ValueError`. After root ran `restore` for a service, each start ended with `PermissionError`.

**Cause.** The `ready` line took the minimum of the known station URLs, which can be none. It also paired a partial list with the wrong stations. `pending-restore` was private to root.

**Fix.** The URLs are kept by station, and the line says if there is none. What root creates in another user's state directory gets that user: the pending restore, and also the lock and the files of `migrate`, which had the same fault. Any other inaccessible file gives an error with the `chown` that repairs it.

**Rejected.** Switching to the owner's user id. systemd keeps a dynamic user's directory below one that only root can enter.

**Tests.** `test_host_is_ready_while_the_hosts_of_stations_are_down` and `test_files_of_a_restore_and_a_migration_by_root_belong_to_the_owner_of_the_directory`. Both of the tester's scripts exit with 0.
