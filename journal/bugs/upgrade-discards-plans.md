# Every upgrade from 7519c25f discarded the committed plans

**Found by** an independent tester, on real processes, before a release. An upgrade in mid-rollout put the outgoing model's last lane back on a retired satellite. All 112 resumes in 70 s got `no_lane_available`, and the stream ended with `model_changed` after 5 of its 60 tokens.

**Cause.** The first fix for [a changed tokenizer](tokenizer-change-keeps-rollout.md) added its digest to the deployment's id, under which the store holds the plans. No test pinned the id. The lane was [not repaired again](emptying-lane-is-not-repaired.md), which is a bug of its own.

**Fix.** The id is again that of 7519c25f, and the digest is in the rollout's record.

**Test.** `test_id_equals_that_of_release_7519c25f`, whose value the code of 7519c25f computed. The tester's script exits with 0: the lane keeps its repair, and the stream gets the reference's 60 tokens.
