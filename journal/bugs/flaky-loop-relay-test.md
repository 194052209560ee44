# The relay tests depended on the host

**Found by** the full suite on a contended host, where one case of `tests/runtime/test_loop_relay.py` failed once. 400 repetitions of it passed.

**Causes.** The tests compare real drivers with the simulator, and two inputs were not fixed. A driver takes a delay of 0.5 s for a pause, which moves its clock and sends frames through the interpreter.
And the nodes send their own reports at unseeded times, which can delay a frame.

**Fix.** These tests seed the drivers and turn off the detection of pauses, which `test_process_driver.py` covers. No assertion or tolerance changed.

**Test.** `test_stall_of_the_test_process_changes_no_path` sleeps for 0.6 s, and fails without the fix.
