# Packages and interfaces before the redesign

## Problem

Three changes were due at once: standing prefill pipelines, remote KV replicas, and a scheduler for each cell. A code review of 6d5362c found that all three
would rewrite the same two classes.

- `BandScheduler` had 29 fields for lanes, moves, prefill workers and admission.
- `BandGeneration` had the phases, the routes, and the recovery of prefill.
- The location of a stream's KV rows was spread over two fields of the generation, `LaneHolders` and `PrefillJob`.
- The timeouts that keep the 10 s promise were literals in five modules.
- Fixed lanes and bands shared flat directories. A reader who followed a request reached code that `lumara` never runs.

## Moving the files

Commit 49eef28 moved 236 source files and 191 bug files, before any other work began, and left no forwarding modules. `lanes/` and `bands/` became sibling packages
that import-linter keeps independent. The largest directory went from 64 modules (`runtime/`) to 19.

Merging the two executors was rejected without a trial. They share concepts but almost no text, and only fixed lanes have the baselines, remote experts and batching.

## Splitting the classes

Paths are below `src/orbitmesh/`. Lines are counted with `wc -l`.

| Before | Lines | After | Lines |
| --- | --- | --- | --- |
| `station/bands/scheduler/scheduler.py` | 540 | `BandScheduler`: the streams, and the order of a pass | 119 |
| | | `LaneAllocator`: slots, groups and holders | 200 |
| | | `StreamMover`: when a stream changes its lane | 151 |
| | | `SlotAdmission`: waiting streams, and the offer to stations | 119 |
| | | `PrefillScheduler`: workers and their reservation table | 109 |
| | | `Cell` and `RecoveryLimit`, which those share | 32, 26 |
| `station/bands/generation/generation.py` | 601 | `BandGeneration`: phases, route and timeouts | 361 |
| | | `KvReplicaSet`: where the rows are | 214 |
| | | `StreamPrefill`: jobs and their recovery | 161 |
| `protocol/data_messages.py`, `band_messages.py` | 469, 367 | Nine modules by subject, and more of `prefix_messages.py` | 37 to 200 |
| The layout tests of `station/generator.py` | | `GenerationBackend` | 65 |
| Timeouts in five modules | | `protocol/timeouts.py` | 28 |

The total grew, by imports, constructors and the methods that name each interface. Two import-linter contracts allow other packages only `KvReplicaSet` from `kv/`,
and only `PrefillScheduler` and `StreamPrefill` from `prefill/`. The exception is the launcher's call that compiles the worker search.

Choices:

- **Lane allocation became two classes.** One would have had about 350 lines. The mover decides, and only the allocator writes a stream's lanes.
- **The two prefill classes have no `Protocol`.** Each has one implementation, which the next design replaces. `GenerationBackend` has two.
- **Prefill and the replica set do not change the phase.** They return whether rows must be recomputed, so `_advance_phase` shows every transition in one place.
- **A job does not own its rows' location.** It publishes its output with `record_computed_rows`.
- **Message classes keep their names.** A name is the wire tag, so its length is link time, and a rename could change simulated results.
- **The timeouts are in `protocol/`,** because the client needs one. The checkers keep their own 10 s, so that an edit of the promise fails them.
- **`is_vacant` stays.** The review proposed `is_unallocated`, but a decoding lane is vacant too: no other lane computes on its boards.

Still shared: `RowBudget` accounts for holders and workers together, `Placement` and `StreamRequirements` have the workers' fields, and the satellite's `HeldRuns`
opens both kinds of run.

## Evidence that behavior is unchanged

The fault seeds only assert the promises, which a changed schedule would also keep. So each simulated run was reduced to two digests: one of the clients' history,
and one of every call of `Network.send`, with its time, sender, destination and encoded message. All ran from source, and all but the last against 49eef28.

| Step | Band seeds | Lane seeds | Digests that differ (simulated) |
| --- | --- | --- | --- |
| Messages and timeouts | 0 to 11 | 0 to 7 | 0 |
| Backend | 0 to 4 | 0 to 4 | 0 |
| Scheduler | 0 to 39 | 0 alone | 0 |
| Generation | 0 to 39 | 0 to 3 | 0 |
| All, merged with the admission of flex streams, against abe14c6 | 40 to 49 | 0 alone | 0 |
