# Bug 209 on bands: nearly full KV memory made prompts thrash

**Found by** the independent core test. With no fault, admitted prompts had dozens of worker failovers and then stalled.

**Cause.** The scheduler counted only the rows of lanes' holders. It chose workers without memory, which rejected the run. The station took that for a failure,
restarted the job, and had the healthy satellite avoided by every stream for 12.5 s.

**Fix.** `station/bands/row_budget.py` counts holders and workers, and seats, groups and the worker search all respect it. A job always fits, because the stream's own holders have
reserved its rows anyway. A rejection says whether memory was the reason, and such a satellite is avoided only for that stream.

**My first account was not enough.** It freed rows when the scheduler decided so. A burst in the simulator went from 224 rejections to 5, but the reproduction script still had
five stalled prompts, with up to 70 failovers. Printing each rejecting satellite's cache beside the account showed what was missing:

- A holder that a placement no longer names keeps its rows for 3 s, and a job's close takes a while to visit its workers.
- Any run of a stream pins every layer that the satellite has ever held for it. A former holder that becomes a worker for one layer pins 16.

One rejection restarts a job on other workers, which pins more such layers, so small errors fed themselves. With both counted, four simulated runs of the script's load
had 0, 0, 0 and 1 rejections, against hundreds each.

**Tests.** In `tests/bands/test_seating.py`: `test_prompts_that_fill_the_memory_run_once_or_are_refused` (224 rejections on 022d613, none now),
`test_satellite_without_memory_is_avoided_and_not_suspected` and `test_budget_counts_released_and_earlier_layers`. The script now has no stalled prompt.

**Cost.** Near full memory, requests are refused earlier, and workers crowd onto the stream's own holders: the script's longest prefill took 24 s, against 3 s alone.
