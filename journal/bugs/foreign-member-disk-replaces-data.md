# One `store-N` directory of another cluster could replace the data of the other etcd members

**Found by** reading the limits of [the store's id](foreign-store-at-cold-start.md), and shown with fixed reports of the disks.

**Cause.** A disk with a later generation won unless both others had recorded an earlier one. At the first start after an upgrade from 022d613, no disk has a record.
The rule also missed an empty third disk, and two foreign disks. The real members then started empty, and their maintainers deleted the previous data without regard to the store's id.

**Fix.** A maintainer records a generation, and deletes previous data, only once its host has witnessed that generation. Reports carry the host's generation.
So a disk whose generation no host has witnessed comes from another directory, and the members wait if it would replace any data. `--accept-stale-store` overrides that.
The later record is harmless, because [a start recovers it from the log](etcd-disk-records-generation-late.md).

**Tests.** `test_later_generation_replaces_data_only_if_it_is_witnessed_or_accepted` and `test_maintainer_changes_no_disk_for_a_generation_that_its_host_has_not_witnessed` failed without the fix.

**Cost.** If every witness and one or two members' disks are rolled back to an earlier generation together, the start needs the operator.
