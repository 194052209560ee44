# Preemption by the owner of the resource

**Problem.** Independent testers showed that running replies ended for nothing, without any fault: [one long prompt ended 5 of 12 and was refused](bugs/620-long-prompt-preempts-in-vain.md),
a request ended streams [of another model](bugs/621-preemption-of-another-model.md) or [cell](bugs/preemption-with-cells.md), [a prefix refresh ended customers' streams](bugs/622-refresh-preempts.md),
and [priority streams disabled fair sharing](bugs/623-priority-streams-block-sharing.md).

The cause was common. The waiting request's station chose the victim, and knew only that the request had no place. It had [two](fair-sharing.md#stream-slots) [mechanisms](service-tiers.md#seats), which ended
1, 2, 4, ... streams or one in each round until the request started or timed out. Deferrals and claims then tried to keep others from the freed seat.

## The design

One search (`station/admission/preemption.py`) ranks streams by tier, by their key's share of that tier, and by age. It takes a predicate: would the request be admitted without these streams?
It tries single streams from the lowest rank. Then it takes the streams around each candidate, and spares every one that the request does not need, as Kubernetes does for a node.
Flex streams alone are tried first. The queue only decides from which tier on a request may preempt.

| Resource | Owner | How the request keeps what was freed |
| --- | --- | --- |
| A band's slot or KV memory | The cell's scheduler | One pass removes the victims and seats the request |
| A fixed lane's slot, KV memory or prefill time | The request's station, which now knows every run | One `LaneLoads` has the new run and its victims |
| The congestion window, and `max_streams` | The request's station | The request starts first, and the victim ends once it has a slot |

A request that needs its victims' memory opens its runs 1 s later, because a satellite rejects a run that overtakes the victim's `CloseRun`.
With several cells, the heartbeats carry each cell's streams by key and tier. Shares are then global, and a station can send a request to the cell that has its victims.

| Option | Verdict |
| --- | --- |
| Keep the stations' choice, and add the model and cell to its messages | Not built. A station cannot know on which satellites a request lacks memory |
| The scheduler nominates victims, and seats the request after they have ended | Not built. It must close the band to all others meanwhile, including recoveries, and costs a priority request two more round trips |
| End the victims only after the request's station has confirmed its placement | Not built. It suits slots, but the request would open its runs while the memory is still taken |
| **Remove the victims and seat the request in one step** | Chosen. A request may not preempt in the last 0.5 s before its timeout, so that the placement arrives in time |
| Drop neighbors' mirrors and third members instead of ending streams | Not built. It would save both victims in [one case](bugs/620-long-prompt-preempts-in-vain.md), but a holder is released only after 3 s, and its streams lose their slide |

## The check

The seeds of `tiers` fill a small cluster on fixed lanes, one cell or two, with three weighted keys, all tiers, prompts of 2 to 500 tokens, a public prefix, cut stations and the usual faults. Every fourth has two models.
A bipartite matching must give each preempted stream an admitted request of a higher rank and the same model. A request accounts for one victim, or for one per 100 of its rows where memory is short.
Victims near a killed, paused or isolated station are excused. Seeds 1, 2 and 3 of the first four fail on 7519c25f (simulated).

- **Wrong guess: a short prompt needs one victim.** In seed 7 a prompt of 19 tokens needed the prefill time of two on a fixed lane, and the search was right. The check now lets a request there end any number of streams without a token.
- Seed 8 failed because the test left a connection open at a paused station.

## Costs and limits

- `LaneLoads` has one item per run instead of one per lane. Its CPU cost at full size was not measured.
- A search tries at most 64 candidates and their neighbors, and one that fails is repeated after 0.5 s. It does not yield to other events. With 420 streams of 700 tokens on `lumara`, it took 0.2 s of CPU to find 4 victims for a prompt of 7,000, and 0.08 s to find none for one of 9,000 (the scheduler alone, one run).
- A request that lacks two resources with different owners, such as a slot and its key's `max_streams`, can end one stream for each.
- A victim has ended in vain if the request's client leaves, or its station or scheduler fails, within the next second.
