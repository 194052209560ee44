# Open: flex work and batches get no token under `chat`

**Found by** our [runs of the tiers](../service-tiers.md#flex-on-lumara). With 400 sessions on `lumara`, 4,373 of 4,437 flex requests were refused.

**Cause.** A flex request starts only below half of the load, because the boards of free seats are the prefill pipelines. Flex streams that kept their seats raised the others' first tokens from 9 to 16 s at p99 to 14 to 26 s (calculated).

**No fix was tried.** Flex work would have to yield its boards to each prompt, and not only to a request that lacks a slot. Whether 400 sessions leave idle board time that it could use was not measured.

**Test.** `test_flex_request_gets_a_slot_that_no_other_request_needs` in `tests/station/test_flex_admission.py` is expected to fail.
