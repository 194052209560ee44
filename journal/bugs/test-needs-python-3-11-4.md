# The test of released data needed Python 3.11.4

**Found by** a run of the tests with Debian's Python 3.11.2. All four cases of `test_released_streams_replay_and_continue` call `TarFile.extractall(filter="data")`.

**Cause.** That parameter was added in 3.11.4, and the README promises 3.11. Without it, 3.12 and 3.13 warn.

**Fix.** The test writes the archive's directories and files itself.

**Other uses.** A comparison of the public names and signatures of every standard module that `src`, `tests` and `audit` import, between 3.11.2 and 3.11.7, showed no other difference that the code uses.
It cannot show changes of behavior, such as [that of `except*`](traceback-before-python-3-11-4.md), and 3.11.0 and 3.11.1 were not available.

**Test.** The same test. With 3.11.2, it failed before the fix and passes after it.

**Cost.** None.
