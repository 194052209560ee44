# A drain counted satellites that fetch their next plan as failed

**Found by** a developer who read `check_drain`. While a lane's satellites prepared a migration, a drain of the other lane was refused, although the first one served.

**Cause.** The launcher took any `missing_block_count` for a failure. That count includes the blocks of a prepared plan. The controller's rule considers only the committed plan.

**Fix.** A satellite's status lists its `incomplete_epochs`, and a drain ignores those after the lane's committed epoch.

**Test.** `test_drain_counts_a_fetching_satellite_as_failed_only_if_its_committed_plan_lacks_blocks`, with the statuses of simulated satellites. It was not run on real processes.
