# Bug 411: the documents contradicted each other

**Found by** the independent listing of our promises, which read the documents without the code.

**Cause.** Rollouts, sampling and the gateway each got a page of their own, and the older pages were not reread.

| Subject | What the code does, and the pages now say |
| --- | --- |
| "Epochs never change weights" | A rollout's epoch does. All the epochs of one stream have the same weights |
| A stream of another model | It is refused after a restart with that model, and replays after a rollout |
| "A stream keeps its model to its end" | It never changes its model. If that is retired, an unfinished stream gets `model_changed` |
| A queue of 3 s or of 10 s | Admission waits 3 s. Parsing, the scheduler and the store come on top |
| Timeouts under congestion | Only the restart is later, by up to 2.5 s. The error is not |
| The gateway's timeouts | It has the 9.8 s one too |
| `reference` "decodes greedily" | By default |
| The figures for promise 5 | `docs/performance.md` says which layouts have them |

The remaining four were between our pages and the customer's interface description. There, our pages describe the code: a 402 for an exhausted quota, a model's lower context limit,
and a store member that `isolate` stops. No test covers prose.
