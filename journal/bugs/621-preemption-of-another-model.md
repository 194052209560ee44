# A refused priority request ended the streams of another model

**Found by** an independent tester, on real processes. In a rollout, one `priority` request for the new model's full band ended a stream of the old model every 0.5 s.

**Cause.** Candidates and seat requests named no model.

**Fix.** [Victims are of the request's model, and must admit it](../preemption.md). The tester's case now ends 0 of 6 streams (measured).

**Tests.** `test_request_ends_no_stream_of_another_model` in `tests/station/test_preemption.py`, and seed 3 of `tests/faults/test_tier_seeds.py`.
