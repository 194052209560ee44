# An etcd disk recorded a new generation up to 0.5 s late

**Found by** reading. It was reproduced on real processes, by a kill of all processes as soon as a witness had the generation of an accepted loss.

**How it showed.** Two or three disks still named the previous generation. The next start waited and called those disks old, although they had every write.
If one disk had the new generation, the error asked to delete the directories of one of the two stores.

**Cause.** The launcher writes the `generation-*` file in its maintenance loop, after the generation has been witnessed.

**Fix.** Before a member compares the disks, it looks in its own log for the entry that starts the latest generation that a witness or a disk knows, and then writes the file.
That entry is committed, so a quorum's logs have it. A disk of the lost history does not, however long its log is.

| Option | Outcome |
| --- | --- |
| Compare log positions across the generations | Not built: the lost history is often the longer one |
| Write the file earlier | Not built: the other disks are on other hosts, so the window only narrows |
| Take the log's last generation as the disk's | Not built: a deposed leader's uncommitted entry would outrank confirmed writes |
| Also do it for a disk without any file | Not built: a lagging disk of 022d613 would outrank current ones that have the entry only in a snapshot |

**Tests.** `test_members_start_after_a_stop_just_after_a_new_generation`, now with real members, failed without the fix in its three cases in which a witness or a disk has the generation.
It replaces the expected failure, whose fixed reports equaled those of old disks. `test_longer_log_without_the_entry_of_the_generation_stays_old` has the old disk, with a client's value that imitates the entry.

**Rerun.** The real cluster became ready and replayed its stream in 2 of 2 runs. Without the fix it waited.

**Cost.** A member whose disk has an earlier generation reads two log segments instead of one.

**Limits.** A member that received the entry inside a snapshot, or has logged over 64 MB after it, without writing the file, counts as old.
The number is all that names a generation, as before. Two accepted losses draw the same one only if no witness saw the first, and they share a second or the clock is behind the witnessed generation.
