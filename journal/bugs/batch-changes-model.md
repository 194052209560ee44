# A batch that named a model was finished by another

**Found by** the independent test of the Batch API, before any release. All lines named the served model. A rollout ran, and the new model answered 168 of 228 lines, each with status 200 (measured on real processes).

**Cause.** A name that is not listed takes any model, because clients send names such as `gpt-4o`. Each line resolved its name when it started, and by then the old name had left the list.

**Fix.** A batch saves the names that were listed at its creation. A line with one of them sets `requires_named_model`, and the station refuses a new stream with `model_changed` once that name selects nothing.
The refusal follows the lookup of the line's key, so a reply that the old model has saved is still returned.

Pinning the model's id was rejected: requests for an emptying model delay its retirement, so a batch could hold a rollout for 24 hours.

**Tests.** `test_line_gets_no_other_model_than_the_listed_one_that_it_names` and `test_required_name_of_a_replaced_model_only_replays`.
