# Bug 511: damage lost an operator's request, and two leftovers were never deleted

**Found by** reviews of the journal's stated limits and of the code. None was shown on real processes.

| Fault | Cause | Fix |
| --- | --- | --- |
| A rebuilt rollout forgot a deploy or a cancellation, and damaged drains were dropped | Only one key had the request | `add_checksums` writes a copy with each of the three records, so no writer can omit it. Only the repairs read it |
| A launcher replaced a damaged fleet record with an older one, or at a start with an empty one. Satellites ignored the next change, whose revision they had | The same | The same copy. Without it, the launcher's record continues 1,000,000 revisions higher |
| An added satellite that retired while its host was down kept its disk | Only a change to dead wiped a disk, and the scenario lists it as dead | A launcher's first read wipes the retired ones |
| A retention key whose damage sorted it after every real time stayed, with its stream | A sweep reads only up to the present | The same request reads the keys beyond one day ahead, normally none, and takes those with a wrong checksum as due |

**Rejected.** Repairing the rollout from a launcher's memory, which can be older, and is empty after a start. Reading all retention keys, which [took 63 to 70 ms per page](../store-throughput.md).

**Limit.** A record that an earlier release wrote has no copy until its next write. If the damage hits a retention key's stream id, the key is swept and that stream stays.

**Tests.** `test_new_leader_keeps_the_requests_of_damaged_records`, three in `tests/runtime/test_fleet_record.py`, and `test_entry_whose_damaged_key_sorts_after_every_lease_is_swept`.
