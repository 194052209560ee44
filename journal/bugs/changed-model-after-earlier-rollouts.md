# An upgrade can miss a changed `--model` after three rollouts (open)

**Found by** the author of [the transfer of rollouts](../deployment-change.md#records-of-earlier-releases), from the code.

**Cause.** An earlier release's record lists its models in the order of their last use, and does not mark the first one. The rollouts A, B, C, D and B, A, B, C, D leave the same list.
With `--model B` at the upgrade, the first history has changed the option and the second has not. Both continue with D, under D's name and fingerprint, so no token is wrong.

**Mitigation.** That start now logs a warning whenever more than one `--model` fits the record, and names the `deploy` that changes the model. It was silent.

**Not chosen.** Refusing the start would stop every such upgrade, also with an unchanged option. Taking the oldest entry would discard the second history's rollout, and delete its weights.

**Tests.** `test_model_that_an_earlier_release_deployed_first_serves_as_the_changed_model` is a strict expected failure. `test_ambiguous_released_record_continues_with_a_warning` checks the warning.
