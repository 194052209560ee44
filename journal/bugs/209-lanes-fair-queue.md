# Bug 209 on fixed lanes: requests without KV memory bypassed the fair queue

**Found by** the independent test of the clients, on 022d613, with memory for six streams and no fault. Requests got a 200 and then `generation_stalled`, and a key with no stream was sometimes refused.

**Cause.** Two stations admit into the same freed memory, and the satellites reject one run. That generation stayed admitted, held no load, and retried every 0.4 s outside the queue, where it
took the memory that preemptions freed.

**Fix,** in four steps. I expected the first to be enough.

| Step | What remained |
| --- | --- |
| A generation that loses its capacity before its first token returns to the queue | 5 and 28 stalls in two runs of the reproduction script `full_kv_memory_bypasses_fair_queue`. The logs showed that two runs each pinned some stages of a lane, so both were rejected, and the stations' ticks kept them in step |
| A station waits a random 0.1 to 0.9 s before it opens another new run on that lane | 0, 0 and 5 stalls. In the simulator, 10 in nine seeds, mostly because each return to the queue began a new wait of 3 s |
| All returns share one wait | No stall in 24 seeds. In three of them the light key was refused three times |
| A preemption defers every key with a larger share than the waiting one, and not only its victim, because a third key could take the freed memory | No stall and no refusal of the light key in 24 seeds |

**Tests.** One per step: the last three of `tests/station/test_fair_admission.py`, and `test_preempted_slot_does_not_go_to_a_heavier_key_at_another_station`.
I did not run the third without its fix. After the last step, the reproduction script exited 0 in 3 of 3 runs, and served every request of the light key.

**Cost.** The loser of a race has already had its 200, and gets `overloaded` as an event. Each preemption suspends the admission of heavier keys for 1 s.
