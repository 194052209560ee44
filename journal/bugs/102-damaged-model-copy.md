# Bug 102: a damaged copy of a deployed model gave wrong tokens

**Found by** the independent operations test. It zeroed 4 KiB of the file in the state directory's `models/`. Streams then differed from the
reference, and no counter moved.

**Cause.** Every node mapped that file. A satellite verified a block by comparing it with the host's catalog, so the sender's bytes, the
expected bytes and the bytes that the kernels read were the same damaged page. The SHA-256 was checked only at a start.

**Fix.** The launcher puts a deployed model in a sealed `memfd`, checks the SHA-256 of that memory, and publishes its `/proc` path and inode in
shared memory. Nodes map it. The file on disk serves only the next start, which seals a copy first and verifies it afterwards.

Not chosen: a SHA-256 for each transferred block, which misses damage after the transfer; a private copy per satellite, which multiplies the
memory; and slots that are mapped before the fork, because a paused satellite could wake and compute from a reused slot.

A mistake on the way: `numpy.memmap` leaves the file position at the end, so verifying before copying wrote an empty file. The restart test caught it.

**Tests.** `tests/runtime/test_model_files.py`. A forked node keeps its weights after a zeroed sector and after a truncation. Both cases fail on 022d613.

**Rerun.** The reproduction script `damaged_model_copy_gives_wrong_tokens` exits 0, also with `--late`.

**Cost.** Up to two deployed models take memory on each host, where they were page cache that the kernel could drop. The file's format is unchanged.
