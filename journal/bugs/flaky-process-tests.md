# Tests of real processes raced with those processes

**Found by** CI, where `copy_disk` in `tests/store/test_etcd_faults.py` failed once because `etcd.previous` vanished during the copy. The others come from reading the tests.

| Cause | Fix |
| --- | --- |
| A maintainer deletes previous data in a thread, which continues between a test's calls of the event loop | The helpers that copy or delete a disk wait for that thread |
| SIGSTOP takes effect after its system call returns | `pause_process` waits for the stop |
| The status shows `killed` before the process has exited, and faults of 1 to 8 s could end before the test had changed the disk | `kill_nodes` waits for the exit, and the test ends the fault itself |
| A test polled for a directory's absence, which lasts only until etcd starts | It polls for a marker file, which does not return |
| The ports of a stopped etcd member were free for other tests | They stay reserved |
| Single calls to etcd had 1.5 s on a busy disk | Calls that prepare a test are retried, or have a longer timeout |
| Work stealing can give a worker a module's tests in any order, and some left faults in a shared cluster. In reverse order, two tests of `test_launcher.py` failed | Its fixture restores all nodes, and `test_diagnostics.py` shares no cluster |

The product was not at fault in any of them.

**Test.** `test_copy_of_a_disk_is_not_concurrent_with_the_deletion_of_its_previous_data` delays the deletion, and fails with CI's error without the fix.
