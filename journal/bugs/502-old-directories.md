# Open in part: bug 502, old or foreign directories can serve another history

**Found by** [the check of store ids](../store-id-check.md). An old directory beside empty ones starts, and later streams are absent.

**Cause.** A directory that is current now is, byte for byte, the old directory of any later moment. One current disk beside two empty ones must start.

| Attempt | Result |
| --- | --- |
| Refuse when most directories are empty | The files show that, and not whether the remaining one is old. It would refuse every start from one current disk, which the store promises to survive. Not built |
| Mark a host that SIGTERM has drained | If all hosts stop together, the first ones are marked although they are current. Not built |
| After its drain, the host stops its etcd member and witnesses one write of the two others | Built. The witness is true, so the existing rule refuses that disk as the only source, and its export needs consent. If the others are stopping too, the write fails and nothing is recorded |

**Cost.** Such a stop takes one election longer, and at most 5 s.

**What the first fix missed.** It wrote only after a complete drain. The tester of the fix had the drain refused or time out, and the old history served. The write now follows any drain.

**A hang that the test found.** Two hosts exited with the reason before the third had read their reports, so it waited without end. A launcher that refuses its start now answers five more polls, as it did for a conflict between hosts.

**What no start can detect.** In each case the files equal those of a cluster that must start:

- A copy of a directory, or the disk of a killed host, beside only old or empty ones. It equals a cluster that lost power then.
- Another cluster's directories beside empty ones, without `--store-id`. They equal that cluster after a loss of disks. The key and the addresses may both change legitimately.
- A directory that `migrate` has given this cluster's name. The earlier release's files name no cluster, and [etcd's logs are already compared](copy-diverged-under-earlier-release.md).
- Only empty directories, without `--store-id`. They equal a first start.

**Test.** `test_directory_of_a_host_that_left_first_does_not_start_beside_empty_ones`, on three real launchers. No test can show the rest.
