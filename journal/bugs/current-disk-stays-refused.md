# The embedded store stayed refused after its current disk was put back

**Found by** the independent test of the core, which followed the error message in a running cluster.

**Cause.** The store process kept the stale file open.

**Fix.** When it refuses a request as stale, it checks whether its path names another file. Once the directory's files have kept their sizes for 2 s, it exits, and the supervisor starts it on them.
The delay keeps it from opening a database whose log is still being copied. A copy over the open files is not noticed, and needs a restart of `store-0`.

I feared that closing the stale database would delete the current one's write-ahead log, which has the same path by then. The test has its only saved entry in that log, and the entry survives.

**Test.** `test_stale_server_stops_when_the_current_directory_is_back` failed before the fix. The reproduction script `core-current-disk-back-stays-refused` exits 0.
