# Two starts could choose the same free ports

**Found by** the independent review of the tests, by reading. We had also seen `up` print a traceback when two starts raced for a port.

**Cause.** `find_free_ports` closed its probes, and the launcher bound the ports seconds later. Any other search in between could find them too, and
eight test workers start clusters side by side. Both launchers then bound them without an error, since neither listens at first, and a station failed later.
`bench` and a launched etcd use the same search.

**Fix.** The probes stay bound. Each is bound without `SO_REUSEADDR`, which makes the claim exclusive and atomic, and gets that option afterwards, which lets the real server bind the port.
A process keeps its last 8 ranges. A range of ports for each test worker would have helped only the tests, and a retry would have hidden real conflicts.

**Test.** `tests/runtime/test_ports.py`: a second search finds nothing in the first one's range, and a server still listens there.
