# Open: a rare gap of several seconds without an injected fault

**Found by** the main job at b6ef2348 on real processes (seed 103, 3,500 s into the orbit). The host was punctual, with a p99 lateness of 1.9 ms. The longest of about 120,000 gaps was 4.4 s, and p99.9 was 596 ms.
The aim is 2 s. No request got an error, and no token was wrong. 6d5362c had a gap of 4.2 s with the same seed and start.

**The cause is not established,** because the run's history was not kept. A restart after a timeout costs about that much, and so can a lane that failed links cut off.

**Repeated** [at 7519c25f and a26af467](../cost-of-fixes.md). That seed then had longest gaps of 1.8 and 1.2 s, so it does not decide the gap. Another seed had 2.6 s at a26af467, in the only run of that commit
whose log has a restart after a timeout while decoding. That supports a restart as the cause. Why the pass was lost is still unknown.

**Test.** None: it needs a full-size run. Repeat this one with `--return-trace`, and read the cluster's log for `restarts after a timeout`.
