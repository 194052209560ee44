# Open in part: bug 506, an upgrade can miss a changed `--model` after three rollouts

**Found by** the author of [the transfer of rollouts](../deployment-change.md#records-of-earlier-releases), from the code.

**Cause.** An earlier release's record lists its models in the order of their last use, and does not mark the first one. The rollouts A, B, C, D and B, A, B, C, D leave the same list. With `--model B` at the upgrade, both continued with D, under D's name and fingerprint.

**Fix.** A satellite's manifest has the digest of the `--model` under which it held D. The archives of 022d613 and 6d5362c have the digest that this release computes. If the record is ambiguous, the transfer reads the local manifests that name the record's models, before the preload replaces them.

**What remains.** The first host to reach the store transfers the record. If it has no such disk, the last rollout continues with a warning. Refusing would stop upgrades with an unchanged option, and taking the oldest entry would delete the weights of the second history's rollout.

**A backup of format 1 in a new directory** serves `--model`, whatever was deployed. Its newest stream can show a deployed model, but not whether a later rollout followed. Refusing on that evidence would make the streams unrestorable once those weights are gone, and the state directory's own refusal names this restore as its remedy. Neither was built.

**Tests.** `test_satellites_disk_shows_whether_the_model_of_an_ambiguous_record_has_changed`. For a host without disks, `test_model_that_an_earlier_release_deployed_first_serves_as_the_changed_model` is a strict expected failure.
