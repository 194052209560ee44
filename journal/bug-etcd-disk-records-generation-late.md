# An etcd disk records a new generation up to 0.5 s late

**Found by** reading, and reproduced with fixed reports of the disks. **Still open.**

**How it shows.** All members stop within about 0.5 s after an accepted loss has started a generation. A witness has the new generation, and two or three disks still name the previous one.
The next start waits and calls those disks old, although they have every write. If no disk has the new generation, `--accept-stale-store` starts them.
If one has, the error asks to delete the directories of one of the two stores.

**Cause.** The launcher writes the `generation-*` file in its maintenance loop, after the generation has been witnessed.

**No fix was built.** Log positions are comparable only within a generation, so the position cannot replace the file. An earlier write of the file only narrows the window, because the other members' disks are on other hosts.
A complete fix has to read the generation from a stopped member's log or database.

**Test.** `test_members_start_after_a_stop_just_after_a_new_generation` is an expected failure.
