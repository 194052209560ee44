# Concurrent `fault clear` commands restored each other's faults

**Found** as a lead of the independent tests of 022d613, without a script.

**Symptom.** On three real launchers, one fault paused four satellites. Each launcher cleared another satellite before it had heard from the
others. Afterwards every host had three faults of three satellites each, so none was cleared.

**Cause.** A partial clear ended the fault, and started one with a new id for the remaining targets. Hosts take the union of their faults.

**Fix.** The fault keeps its id and loses targets. A host that receives a fault that it knows keeps the intersection, which does not depend on the order.
A partial clear therefore no longer adds an entry to `ended_faults`.

**Test.** `tests/runtime/test_concurrent_clears.py` stops two launchers while the third clears. It failed before the fix. Its first version also failed once after it, although the
logs showed the right targets. It read one node's state without waiting for that host's next report, which is the likely cause; it now waits.
