# The move of a second etcd member was refused while the source replayed its log

**Found by** reading, and reproduced with real members. One member had moved. At the next cold start, which moved another one, the first was behind the source.
The start exited with "etcd can move only one member at a time" in 2 of 2 runs with 8,000 writes before the first move and 8,000 after it, and not with 1,000. No disk changed.

**Cause.** A restarted member answers on its peer port at once, with the member list of its last snapshot. Until it has replayed the first move, it lists two old addresses.
[The wait for `not_decided`](member-starts-as-new-during-replay.md) does not cover that, because the cluster version is among the first entries.

**Fix.** A running member's report has the addresses that its log assigns. If one of the two addresses is among them, the member waits instead.
A delay before the exit was not built, since the length of a replay has no bound.

**Test.** `test_second_move_waits_while_the_source_replays_the_first` failed without the fix. Both runs with 8,000 writes then started.

**Cost.** The report of a running member reads two log segments instead of one. A move that over 64 MB of entries follow, without a snapshot, may still be missed, and the start must then be repeated.
