# Bug 607: a disk from bands crashed its satellite on fixed lanes

**Found by** an independent tester, on real processes. After a change to fixed lanes, a satellite that had fetched its blocks, or returned with an old disk, raised `KeyError` once a second, and `up` never became ready.

**Cause.** The satellite adopted any saved plan of the same model, and looked up a band's derived blocks in a catalog without them. The preload skipped the disk, because it took every disk without its marker for that of a rollout.

**Fix.** A satellite ignores saved plans of another layout, or with satellites that the constellation lacks. It keeps the blocks that verify, and asks a station. The preload skips a disk only if its plans name a deployed model.

**Rejected.** The deployment's id in the manifest. Every existing disk lacks it, and any changed setting would make a rejoining host discard the blocks of a deployed model.

**Tests.** `test_satellite_ignores_the_plans_of_another_layout_or_constellation` and `test_preload_replaces_a_disk_that_was_filled_over_links`. Both of the tester's scripts exit with 0, in both variants.
