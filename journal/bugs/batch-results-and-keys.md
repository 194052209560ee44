# Small faults of batches, reasoning options and a rollout's progress

**Found by** the independent test of the API, before any release.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `iter_lines` of the OpenAI client cut 3 results into 9 invalid pieces | msgspec writes U+0085, U+2028 and U+2029 raw, and `str.splitlines` splits at them | Results escape them | `test_result_is_one_line_for_splitlines` |
| The error of a line with `NaN`, a lone surrogate or over 1 MiB had no `custom_id` | The strict parse of the whole line came first | After an error, the id is read from the line's start, or with Python's lenient parser | `test_bad_lines_get_their_own_errors` |
| An upload that repeated its key after `DELETE` returned the deleted file's id | A file that a batch still reads kept its key | The deletion frees the key in the same transaction | `test_upload_after_a_deletion_creates_a_file_while_a_batch_reads_the_deleted_one` |
| OpenRouter's `reasoning.enabled` and `reasoning.exclude` had no effect | Unknown keys are ignored | They act as the other switches and `include_reasoning` do | `tests/api/test_template_fields.py`, `test_reasoning_can_be_omitted_or_left_in_the_content` |
| A cancelled rollout waited for "the old model's" streams, which were the new model's | The text assumed the direction | It says "outgoing" | `test_last_lane_waits_for_a_stream_that_loses_its_station` |
