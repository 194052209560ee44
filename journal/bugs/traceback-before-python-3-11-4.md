# On Python 3.11.0 to 3.11.3, a refused start printed a traceback

**Found by** accident: a run of the test command used Debian's Python 3.11.2, and 13 process tests failed. 022d613 has the same code.

**Cause.** The launcher raised its first `UsageError` inside `except*`. Those releases wrap such an exception in a new group, so the command line did not recognize it, and gave no one-line error with status 2.

**Fix.** The launcher raises it after the `except*` block. The only other such block raises nothing.

**Test.** Those 13 tests, such as `test_hosts_whose_keys_differ_are_refused`. They show the bug only on those releases of Python.

**Cost.** None.
