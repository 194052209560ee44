# Evidence of progress and of health

Both signals of 0.1.0 measured activity instead of a result. Any stage's report counted as prefill progress, so the
stages before a lost expert kept a stream open by repeating their work after each restart. Health needed only a plan
and a link.

## Progress

| Option | Result (simulated) |
| --- | --- |
| Count each position once per stage | Not built: the stages before the loss would still work through the whole prompt first |
| Count finished positions, and one report per stage member between them | Refused in time, but also refused a live prefill on a saturated `small` with Lumara's boards: no chunk left any stage for 5 s, and each restart discarded the work |
| The same, and a slow pass also reports its steps (chosen) | In that run the longest time without progress fell from over 8.5 s to 2.2 s, and the restarts disappeared |

Two more sources of false progress showed up in the tests: a restart that found more rows than the last report had
named, and rows copied to a lane that had a dead stage. Neither counts now.

## Health

| Option | Verdict |
| --- | --- |
| A synthetic generation | Costs 0.94 s of board time each, competes for admission, and does not name the cause |
| The controller's view of the fleet | 45 s late, and says nothing about this station's routes |
| Tokens as evidence, and readiness requests to one lane when idle (chosen) | No traffic on a busy station, and names the block and its hosts |

## Overflow

The kernels return a flag, and their Python callers raise, because an exception in Numba leaks its arrays. Detecting
the saturated value in the next step was rejected: two saturated terms of opposite sign cancel. The exponential clamps
NaN, so attention scores and router logits have their own checks. No output bit changed for values in range.
