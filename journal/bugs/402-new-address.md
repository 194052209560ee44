# Bug 402: a replacement host with another address never rejoined etcd

**Found by** the independent storage test. No host became ready, and the store stayed at two members.

**Cause.** Members were matched by their peer URL. The new URL looked like a fourth member, which etcd refuses to add while one is down. A member at an unchanged address could not join
either, because its `--initial-cluster` omitted the old URL.

**Fix.** Members are matched by name. Once both others serve, the returning member updates its URL under its old id, so there are always three voters. A joining member passes etcd's own list of URLs.

**Test.** `test_member_with_a_new_address_votes_again`, beside running members and after a restart of all. Both failed on 022d613. The reproduction script `replaced_host_with_new_address` exits 0.

**Adding hosts,** tried once on real processes: from one to two and from two to three, the saved stream replayed, at the end also without `store-0`. From one directly to three, two members move, and no quorum can
record that. Letting one join under its old URL was not built, because the leader could not send it a snapshot.

Such a start used to wait without end. The docs never promised it, so it is now refused: a host exits with an error that names the two ways on, and no disk has changed.
`test_move_of_two_members_without_their_data_is_refused_and_loses_nothing` shows that with real members.

The operations test suspected that a single host without `--cluster` never becomes ready under a cluster file. All three members then move, and none can reach another.
The launcher now refuses that before it starts a node (`tests/store/test_moved_members.py`).

That check required the data of all three members. The independent test of the store fixes deleted `store-1`, as for a second host, and both hosts waited without end: the other two members
started from their data and dialed their old addresses. The check now applies to a directory with the data of two. Such a move is still not built, and needs the backup.
