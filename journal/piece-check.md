# Checking that no piece is charged before its inputs exist

## Problem

A band's member computes a whole step in one call, when the last frame of its input has arrived, and then works out
when a real board would have finished each piece. It reports those times itself, and many lie before the call. A mistake there
changes no token. It only makes the system look faster, so no other test would find it.

## Options

| Option | Outcome |
| --- | --- |
| Call `schedule_step` again and compare | Not built: it would repeat every mistake of the executor |
| Let the node declare its work in `charge_board` | Not built: real processes would pay for it, and the declaration could be wrong too |
| Check only at the emulator's interface | Not built: redundant units are never sent, so their work is invisible there |
| **Intercept the kernel calls, the board and the links in the simulator, and compute lower bounds** | Chosen. Real processes pay nothing |

## The bound

Take any result, a frame or the step's end, and any piece of the input. The projections of that piece and of all later ones
cannot start before it arrives, and the core, the router and the output come after all of them. The latest of these sums over
the pieces is a lower bound for any schedule on one board. It needs no timeline, so it shares no logic with `schedule_step`.

The units come from the masks that the kernel wrote, the piece sizes from the bytes that the sender was charged, and the
arrival times from the links. Whether the preview was right is worked out again from the preview and the gates.

`tests/bands/test_piece_check.py` plants 14 faults, and each is caught. The smallest are a frame that leaves 20 µs early and a
router of 9 µs that is not charged. The band fault seeds 0 to 11, and 98 of 12 to 171 before a time limit, passed with the check.

Prefill has [its own check](compiled-stop.md#the-check). This one does not see the KV rows' presence, the embedding lookup or the head that a first ring computes after
a timeout. Those use whole operations. It trusts the emulator's own arithmetic, which has its unit tests.

One false alarm so far: a share arrived twice, a slide repeated its layer, and the repetition used the second copy. The check had forgotten
the arrival at the first use. It now allows one use for each delivered copy.

A review of that change found it as strict as the rule: every use is still bounded by the first real arrival of each piece, and no
physical input exists earlier. The change had no test. One now fails without it, and the planted early input is caught with every frame duplicated too.
Of eight seeds that had raised the alarm, two still did on the nearest commit before the change, and both pass with only that change added.
The other six did not reproduce there, and all eight pass with it.

[Deferred units](deferred-units.md) made the bound finer. Keys and values, the rest of a unit's input, and its two column ranges each count from the first result that needs them.
A join must have both ranges of a unit exactly once, and the next step cannot start before a borrowed core could have followed its KV rows. Seven more faults are planted for that.

An independent review found a gap in both the step and that bound. A borrowed core followed its KV rows, but not the work of another pass that had the board when they arrived.
The two then overlapped, by 0.15 ms in a layer of two streams on a detour (simulated, at 15 positions). A pass that keeps the board was not affected.
The core now also follows the time at which its pass last got the board, and a planted fault checks that. It is charged again even if the rows had arrived in time, which is the slower reading.

## What the audit found

Simulated: `small` with 12 planes, Lumara's board, 24 sessions for 40 s, about 207,000 steps.

| Gain that the rules do not give | Size | Fix |
| --- | --- | --- |
| A pass that had just become the board's first, or a paused node, started its step in the past | 1,615 steps ended more than 0.02 ms early, by up to 7 ms | Only the arrival of the last share starts work in the past, and only since the pass is the first |
| An end of three members sent the first piece of its second portion without the overhead | 0.01 ms in about 47,000 steps | Every sent piece after the step's first is charged |
| A share from before a regroup was timed with the new group's piece sizes | Found by reading | The header names the sizes. A share with others counts as one piece |
| A prefill worker that replaced another between a layer's two tasks projected keys and values for free | 9.2 ms per position, once per replacement (calculated) | Charged |
| A wiped satellite had its preview matrices without fetching or deriving them | 262 KB per layer | They are blocks, which also removed their special case from the memory accounting |

The first four together moved the mean ITL of that run from 514.4 to 515.5 ms, the p50 from 508.9 to 509.2, and the p99 from
566.0 to 565.8 (one run each, 1,130 gaps). They were not measured one by one.

The first fix is the slower reading. A board that has finished its last step of one pass could start the next pass while it waits
for the shares. To get that time back, the decoder must really start that step then.

Two readings remain. Redundant units are a shard and not a piece, so their output has no overhead; the other reading would
cost at most 0.64 ms per token (calculated). The embedding's 0.3 µs delay a pass only if its board is idle.

## Where the code charges more than the rules

- A step is charged the input overheads even if its input arrived whole: 0.02 to 0.03 ms after each handoff or wrong preview.
- Each member is charged the whole preview, although it computes only its own heads' terms: about 0.004 ms per layer.
- A burst reserves its link from its first frame to its last, so a mirror or a relayed frame cannot use the gaps.
- A held board runs no prefill while its pass waits for a share.
- The parts of a step each take the longer of compute and memory time, which can exceed the longer of their sums.

## Cost

CPU time of the same scenario for 30 s, 137,000 steps, with compiled modules on a busy host, one run each:

| Version | Without the check | With it | Per step |
| --- | --- | --- | --- |
| First: generators, tuples, four tables and block names built in every step | 11.0 s | 20.0 s | 66 µs |
| Plain loops over small classes, costs and block names by step, two tables of shares | 9.5 s | 14.7 s | 38 µs |

Sampling the passes would be cheaper, but the rule is about every piece. `check_pieces=False` is for experiments, whose results
are identical.
