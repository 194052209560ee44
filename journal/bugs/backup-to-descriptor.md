# A backup to standard output wrote nothing to it if it was a file

**Found by** an independent tester, on real processes. `backup /dev/stdout` exited with 0, and a caller that read its open file got 0 bytes. With `>> archive`, the earlier content was deleted.

**Cause.** The path was resolved through `/proc/self/fd`, and a new file was renamed over the result. The descriptor kept the unlinked one. `/dev/fd/3` had the same fault.

**Fix.** A path that leads to one of the process's descriptors gets the complete backup through that descriptor, at its offset, and the file is synced. Its mode becomes 0600, unless another user owns it. Opening the path again would have lost the offset and the append mode.

**Test.** `test_descriptor_receives_a_whole_backup_after_its_earlier_content`. The tester's script exits with 0.
