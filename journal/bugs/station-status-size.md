# A large status raised an exception in the station

**Found** as a lead of the independent tests of 022d613, without a script.

**Symptom.** The status of 1,000 streams with 100 holders each has 381,681 bytes, and writing it to its slot of 256 KiB raises `ValueError`.
An exception in an event ends a station's process. It was shown with a constructed status, not on a running cluster.

**Cause.** The list of streams was limited to 1,024 entries, but an entry names every holder and prefill worker of its stream.

**Fix.** The list is limited to 160 KiB instead. `running_count` still counts all streams.

**Test.** `tests/station/test_status_size.py`, which failed before the fix.
