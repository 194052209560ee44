# Bug 111: one response had choices of two models

**Found by** the independent operations test, on 022d613. During a rollout, the gateway repeated a request with 10 prompts after its
station was killed. The response named the old model, and its last two choices were the new model's.

**Cause.** Each choice was a request of its own. The station chose a model for every POST. Choices that were already saved kept
theirs, the others got the new one, and the merge copied the fingerprint of choice 0.

**Fix.** Choice 0 stands for the request. No other choice starts until it is saved, admitted and holds the `Idempotency-Key`, or has been found
under that key. The others then take the model from its *saved* request. The same rule fixes most of bugs 118 and 125. If that model is
retired, a choice that does not exist yet gets `model_changed`, where a 503 would have been retried without end. 022d613 may have
saved mixed choices, so the models are also compared, and a repeat of such a request gets `model_changed`.

**Not chosen:** one transaction for all choices. 64 of them exceed etcd's limits on operations and bytes.

**Test.** `test_repeated_request_gives_all_choices_the_model_of_the_first`. It runs the real HTTP API on real stream managers.
The API's earlier tests had only a scripted station without idempotency, which is why none saw this. The reproduction script `batch_mixes_models` exits 0, with 10 of 10 choices from the old model.

**Cost.** The later choices start one admission later; I did not measure that. A rollout can retire the model between two choices, and the request then ends with a 410.
