# Moving a decoding stream between lanes

A move made one long gap, and such gaps were a large part of the slowest 1%. The station switched after a token
had come down, so the gap held the route down and up and the copy of the newest rows. All figures are simulated,
one run each, and are the gap at the station before the new lane's first token.

## Options

| Option | Result |
| --- | --- |
| The station starts the new run after a token | The first design. See "before" below |
| The old members push each new row to the new lane | Not built. Every old member would need the new plan and what each receiver lacks |
| **The credit names a position, and the new members pull the rows before it** | Chosen. A holder delays its reply until it has computed them, which is a whole pass before they are needed. Only the head stage knows of the move |

The new members cannot know the token ids of those rows, so the digest covers only the known prefix and the reply
carries the ids. That is safe because both runs belong to one stream, which has one continuation.

| `strip` | Ordinary gap, p50 | Before: moves, p50 / p90 / max | After |
| --- | --- | --- | --- |
| `lumara` board, 30 sessions, 10% of links down | 665 ms | 17, 999 / 1,269 / 1,423 ms | 23, 730 / 845 / 951 ms |
| `lumara` board, 36 sessions, a satellite lost every 6.4 s | 663 ms | 171, 891 / 1,635 / 4,866 ms | 197, 728 / 865 / 1,127 ms |
| `lumara-fast` board, 16 long contexts, a satellite lost every 3.4 s | 193 ms | 24, 348 / 2,364 / 2,681 ms | 21, 210 / 238 / 246 ms |

The "after" runs include the routing changes of [failover.md](failover.md) and other work of the same day. The
first row was also run with little else changed: 17 moves, 724 / 820 / 826 ms. What remains is the route between the
lanes, which on `strip` can be half an orbit. A handover that ends in a restart on the old lane is not in these
figures; the last two "after" runs had none.

## What failed

- **Starting 0.3 s after one member of each stage was ready,** as a new run does. The other member was still
  copying, and its partner waited for it in every such stage. A move now waits for all members.
- **One copy, then the handover.** A context of 1,500 rows takes seconds, and the 50 rows made meanwhile were bulk
  messages behind other copies. The copy now repeats until at most 4 rows remain, and such replies are not bulk.
- **Taking a finished copy for a complete one.** With many moves at once, bulk queues held replies for over 1 s. Each
  arrived after its request was cancelled, the copy gave up with no rows, and the stream was handed over anyway: 7
  restarts in 219 moves. Late replies are now used and lengthen the timeout, and every member must report all rows.

## Still open

- Nothing limits how many streams copy over the same links at once.
- The gaps are not measured on real processes.
