# The rules of bands, fixed lanes and routing at 6d5362c

The manual used to give one rule for each fix, which made `architecture.md` 5,000 words long and hid the mechanisms. It now keeps mechanisms and invariants.
This file keeps the rules and their reasons as they stood at 6d5362c, with that commit's paths. The modules' docstrings have the present values.

## Bands

### Groups of two and three

Each member derives its units from the route and the position, through the `GroupModel` that the planner and the scheduler also
use (`placement/bands/`). That model optimizes a schedule for each group size, link delay and context length. A member
computes up to three portions, in this order:

| Portion | Goes to | Purpose |
| --- | --- | --- |
| Shared | The adjacent members | The member's own part of the step |
| For the hub | The middle member of three | The other end computes these units too, which saves them a second hop |
| Kept | Nobody | Whoever needs these units computes them while the shares are in flight |

With work W and a link delay d, a step that is cut in half takes W/2 + d. The kept units (`service.overlap`) bring that
to about W/2 + d/2, and the board is charged for the redundant work.

The ends of a group of three are two links apart. The middle member, the *hub*, adds its own share to each end's and relays the sum to
the other end. A third member shortens a pass at the cost of a spare, so the scheduler adds one where a lane would
otherwise be slow. It leaves by itself when another lane's pair needs its board.

#### Exchanges in pieces

A member produces its share in pieces of output columns (`service.piece_count`), and each leaves as soon as it is ready.
The receiver starts the next step's projections on the input rows that are complete, so useful work hides most of the link
delay (`placement/bands/step_timing.py`). The arithmetic permits this because a projection adds its input rows in index
order, and RMSNorm's scalar is applied after it.

The frames of one share form a burst. After attention, its first frame has the member's part of the new KV row.

#### The router's preview

A board can start on the experts only when it knows which ones, and the router needs the whole state. But the router is linear
up to a positive scalar, so its logits are the sum of a term for the layer's input and a term for each head's output
(`model/preview.py`). Each member sends the terms of its heads in the burst's first frame, ahead of the pieces.

The router itself still chooses the experts. If rounding makes the preview rank them differently, the step is timed as if it had
waited for its whole input, and no bit changes.

#### The split head

After the last layer, the last ring sends the state to the first ring at once, and computes the upper half of the vocabulary
while it travels. Its best token follows as a *candidate*. The first ring computes the lower half, and takes the better of the two.
It holds the whole head, so if the candidate is overdue it computes that half too (`satellite/bands/pass_output.py`).

### Mirrors and sliding

After each stage, the members send the new KV rows to `service.mirror_count` satellites on each side. Those hold the same layers, so a
pair can *slide* one satellite along its ring without copying anything. A mirror that finds a gap in its rows fetches them from the sender.

A route lists each ring's *fallbacks*: the pairs nearby that have the rows. A pair may displace a neighboring lane that can slide too. When a link fails, or a member is silent
or declines the pass, a remaining member takes the first fallback that it can start. It sends the input of the current layer to the old and
the new members, and the pass repeats only that layer.

Both ends of a failed link see the failure and read the same list. An end that is not in the first usable fallback leaves the slide to the other end,
until a timeout. Without a fallback, the pair exchanges its shares over a detour until the scheduler finds it a group with working links. The station waits 4 s for such a pass.

### Routes and precedence

The route travels with each pass. The station increases its `version` when the placement or the plan changes, and a satellite
increases its `attempt` when it slides. A new version has a start time slightly in the future, so lanes that shift together vacate each
other's boards. A satellite caps that delay by its own clock.

| Change | Takes effect |
| --- | --- |
| Another group, in the same lane and plan | At the next layer |
| Another lane or epoch | Between two tokens |
| Either, for a pass whose group has lost a link or a member and has not slid | At once. In another lane or epoch, the pass starts again at the embedding |

Slides, retries and route changes can make several copies of a pass. A satellite keeps one per run, and compares them by these keys in
order (`satellite/bands/routes.py`):

1. The position, and then whether the pass has reached the head.
2. The route's version, and then its attempt.
3. The groups, which breaks a tie between two slides, and then the step.

A member whose share is overdue sends a request that includes its copy of the pass. The receiver adopts a higher copy, answers a lower one with
its own, and resends the share if it has it. So forks end where they meet, and a lost handoff is repaired by the other member.

### The scheduler

One scheduler places the streams of all stations (`station/bands/scheduler.py`). It runs on the highest-numbered station whose heartbeats
the others hear. Its state is soft: each station keeps reporting its streams with their last placements, and a new scheduler continues from those.
Without a scheduler, streams decode and slide as before. Two schedulers can give one board to two lanes, which costs only time.
An exception in a pass is logged, and a new scheduler starts on the same station.
The scheduler runs one search at a time, and its station handles its timers and I/O between them, so no error or heartbeat waits for a whole pass.

A satellite that finds a neighbor silent floods a probe for five hops, so that the rest of a lost region is found too (`satellite/bands/neighbor_probes.py`).
A satellite checks its links when one changes and when a contact starts or ends. It sends each report to the nearest station, and to the next one whenever 1 s passes without an acknowledgement (`satellite/bands/link_reporter.py`).
The scheduler tells every station which satellites are *lost*: silent, or cut off from some ring or from all stations. If no part of the shell has every ring, one is enough. Two that report each other as silent have only lost their link. Routes avoid the silent ones.
On a saturated host, live satellites look silent for a moment. So after a silence that ended within 2 s, new ones count only once they have lasted twice as long,
up to 2 s (`station/bands/silence_filter.py`). That delay decays with a time constant of 4 s.

Its inputs are the stations' reports, the contact plan, and the satellites' reports of failed links and silent neighbors. A stream's cost grows exponentially
with its predicted token time, so the least total cost favors the tail. Three searches use it (`station/bands/lane_search.py`):

| Search | Decides | Also weighs |
| --- | --- | --- |
| Homes | Where each lane of a band would be without link failures, by a dynamic program along the rings | A spare beside each pair, links that will end at a pole, and the distance moved |
| Groups | Each lane's group in each ring, around its home | The failed links, the holders that have all rows, and overlap with the next lane |
| Seats | The lane that a stream joins, or where a new one starts | The distance from the station and from cached rows |

A seat must be reachable from the stream's station. Seats, groups and workers must fit the KV memory, in which the scheduler counts the rows of holders and of workers until
they are released (`station/bands/row_budget.py`). A satellite that still refuses a stream's rows is avoided for that stream alone.

A lane is priced at its longest context, so streams of similar length tend to share one. Each further board has a price, which is `service.spare_price` scaled
by the prefill backlog: third members are cheap while few prompts wait.

A home moves only as far as its mirrors reach, and the new mirrors then copy the rows. The scheduler also reviews the bands in turn, and moves a stream to another
lane if that saves more than the long gap that it causes. The stream keeps decoding, with a seat in both lanes, until the new members have its rows.
A stream that has its rows avoids a seat whose link has failed or whose boards another lane uses, and leaves one that it is still waiting for.
A stream that does not decode loses its copies when it moves. So it moves by choice only if the new copy would end within 3 s of its prefill, and after the prefill only once.
Only a few streams move by choice at once, because their copies would delay the others. Moves from a lost lane or a closed band are not limited.
A resume is seated only while fewer than 16 streams, or 4% of all, rebuild their rows, so recovery cannot sustain its own overload. The others wait, ahead of their keys' new prompts.
Seated streams that lose their rows get workers under the same limit, the shortest first. A key without a rebuild has twice that limit.

### Prefill pipelines

A full lane has no time for prompts, so they run on idle satellites of any band (`satellite/bands/prefill_worker.py`).

- **A pipeline** names two workers for each layer. The first makes the KV rows, and computes attention and its three quarters of the experts. The
  second adds the missing quarter, and is usually the next layer's first. The prompt follows in small chunks, so all layers work at once.
  The last layer only makes its rows.
- **A long prompt** gets several pipelines, which take the chunks in turn. The workers of one layer send each other their rows before they attend.
- **Workers** are chosen layer by layer in a timetable of the boards' free time, for the shortest prompt first. Distance from the previous worker and
  from the lane adds to the cost (`station/bands/worker_choice.py`). One that a full lane takes is replaced while the prompt runs.
  Any other is replaced by a faster one at most once per doubling of its layer's rows, which the new worker must copy.
- **A lost worker** costs only its layer. The worker before it keeps the chunks that it sent, and sends them to the replacement. For positions that the prompt has finished,
  the replacement makes only the rows that it lacks, and keeps the chunks in case a later layer is lost too. That layer's operations do not yield to other prompts.
  A replaced worker's loss counts too, as its rows may not have been copied. A job stays open until decoding starts, so this also covers a loss while the lane copies.
- **A lost message** stops the reports. After 2 s the station repeats the plan, and each worker lists the chunks that it has sent. Their receivers request those that they lack.
  A worker that gets a repeated plan for a run that it lacks, as after a quick restart, reports that. It then counts as lost, and as its own replacement.
  So do the workers of a finished layer whose rows they all refuse to a member of the lane, once per layer.
- **Boards** serve operations in order, but those of a prompt with a far deadline yield to later ones for a bounded time. Deadlines favor resumes and
  short prompts, and share the workers between API keys. On a slow link, an operation lasts until its output would take only 40% of the link's time.
- **The lane's holders** copy the finished rows while the prompt runs. One holder per ring uses the long route, and the others copy from a neighbor.
  The members copy the last rows directly (`station/bands/lane_holders.py`).

The prompt's last token is the lane's first decode pass.

### The station

A stream's station turns placements into runs and routes (`station/bands/generation.py`). Admission, a resume and a restart use the same phases:

| Phase | The stream | Ends when |
| --- | --- | --- |
| Waiting | Has no placement | The scheduler gives it a seat |
| Prefilling | Lacks rows that no satellite has. A cached prefix can shorten or skip this | The workers have finished every layer, and none is lost that the lane still needs |
| Copying | Has all its rows somewhere | The members have them, and other lanes have vacated their boards or timed out |
| Decoding | Has a pass in its lane | The reply ends, or a timeout restarts the run |

The station puts the reported tokens in order, saves them, and then sends them. It grants the lane *credit* for at most 24 positions
beyond the last saved token. Holders reserve KV memory as the stream grows, and close a run that has no traffic for 30 s, so a lost station pins no memory.
From 12 s on they report it, and a station that has closed the run repeats that message.

#### One generation per stream

A stream's connections share one generation, also across stations (`station/streams/active_stream.py`). The station that generates a stream *claims* it, in a
broadcast that it repeats twice a second (`station/streams/claims.py`). Another station with a connection *follows*: it is told of each save, and reads the
tokens from the store. It takes over when the claim is released, or is not repeated for 1.5 s. A drained station does not follow.
Stations that cannot reach each other both generate, which costs only time, and poll the store every 2 s while they save nothing.

| When the last connection at any station | The generation |
| --- | --- |
| Is refused after 8 s without a token | Continues until its next token is saved, for at most 300 s. A retry joins it, and a `DELETE` ends it |
| Has reconnected, and disconnects before the generation's first token | The same for at most 40 s, so even connections that are shorter than a resume advance the stream |
| Is the stream's first, and disconnects before the first token | Continues for at most 2 s. It saves no token unless a client returns |
| Disconnects later | Stops at once |

A generation that has had no connection for 2 s stops if a request of its key waits for `max_streams` at any station. Unless its client was refused,
it also stops if any request has waited 1 s for capacity. For a stream that has a token the 2 s are 12 s, which cover a client's delay before a retry.

Whenever such a timeout or the 40 s stop a generation, that timeout doubles for the stream, at all stations (`station/streams/idle_timeouts.py`).
So a client that keeps returning gets its token, however long its outages are.

A generation that stops leaves its finished rows in the cache, and the next one starts after them. A prompt whose log probabilities are requested
starts again instead, because the rows do not yield them.

#### Progress

A generation fails with `generation_stalled` after 8.5 s without progress. Progress is a token or, until the next one, a new maximum of one of these, over
all its runs, prefill jobs and seats (`station/prefill_progress.py`):

| Layout | Measures |
| --- | --- |
| Bands | The positions that a layer has finished, with a separate maximum within a cached prefix that could not be copied; the rows that one holder, or the worker at one index of a pipeline, has copied; the start of the first pass, once |
| Fixed lanes | The contiguous positions that have finished every layer; until the next of those, the steps of one pass in each stage; the rows that a stage's first or second member has copied; the reported log probabilities of a prompt, once per start position of a run |

Work that a restart repeats is therefore never progress, a copy counts once per satellite, and every loop of restarts ends. The 8.5 s start again after a wait for congestion.

### KV copies

The prefix cache, a new mirror, a move between lanes and a resume at another station all use one transfer (`satellite/row_transfer.py`):

- A satellite pulls its own layers from their holders, with a window of outstanding chunks that grows with the route's delay. All but the smallest are bulk messages.
- A request carries a digest of the model, the API key's scope and the token ids. A holder serves only rows that
  match it, so a stale location costs a prefill and never a wrong token.
- A holder refuses all the chunks that it lacks in one message, and is not asked for later rows of those layers.
- After a timeout the next holder is asked for one row, the window starts again from 1, and a late reply is still used. Rows that no holder has are recomputed.

Every station has the same index of these rows (`station/prefix_index.py`). A stream's station broadcasts its holders
whenever they change. When the stream starts to decode and when it stops, the station adds digests of its
prefixes: one per 16 tokens, one for the prompt and one for the end, keyed by the API key's scope and the `cache_salt`. A stream inherits the digests
of those that it includes. A station that starts reads the others' indexes, a page at a time.

Two members of each ring keep a stopped stream's rows for `service.prefix_cache_s`, unless the memory is needed. So do the workers of a stream that
stops in its prefill, and its station broadcasts their names. Otherwise mirrors and workers keep their rows for 15 s, as do the holders of a stream that a later one includes in full.

### Recovery

| Failure | Detection | Recovery |
| --- | --- | --- |
| A frame | The link layer, or an overdue share | Retransmission, or a request for the share |
| A group's link | Both ends are notified | The group slides, or uses a detour. The scheduler then rearranges the band |
| One member | It does not acknowledge a request for its share | The others slide. The scheduler avoids it while it is reported as silent |
| A holder that restarted | It declines a pass or a mirrored row | The group slides if it was a member, and the station has it copy the rows again |
| A whole group, or a token's report | All its members are lost, or the station gets no token for about twice the token time, plus a margin | A new run from the last token, with the rows of the surviving holders. Each restart lengthens the timeout |
| All holders in a ring | All are lost, or no copy succeeds | The rows are recomputed by prefill, on another seat if the lane has no working pair. One more copy runs meanwhile, in case the holders return |
| A prefill worker | It rejects the run or does not reply, or the prompt makes no progress | New workers, which continue from the surviving rows |
| A whole plane | Its neighbors report silence | Each band serves on both sides of the gap. A stream is seated on the side that its station will still reach in 20 s |
| The scheduler's station | Its heartbeats stop | The next station takes over |
| A stream's station | The client's connection breaks or is silent | The client resumes at any station |

None of these needs the controller or a new epoch. The station logs a warning for each restart after a timeout, with the phase, the position and the groups.
If recovery takes too long, the connection ends with a retryable error.

### Admission

A station admits a stream if its congestion window has room and the layout has capacity (`station/generator.py`). On bands, the scheduler's heartbeats
give the number of free seats. It offers none while a stream finds no seat with enough KV memory, or while the prefill backlog is too long. A resume
asks for a seat regardless. Fixed lanes have their own conditions.

The backlog is the time that the idle boards need for the admitted prompts, and its limit is 45 s. Each prompt costs host CPU however slowly it advances, so one prompt per 10 boards (at least 64 prompts) also fills it.
Both limits shrink in proportion while the satellites' average lateness exceeds 4 ms.

Otherwise the request waits up to 3 s in a queue of 64, and is then refused with `overloaded`. Parsing, the scheduler and the store add to that wait. The queue (`station/admission.py`)
shares capacity between API keys, from the counts that stations report to each other, and a resume precedes its key's new requests.
While the bands are full, one request per key and station waits at the scheduler, which gives each free seat to the key with the smallest share. A request preempts other keys'
streams only for capacity that those hold, and not while it waits for a new scheduler, for its own key's prompts or for congestion to end.

The congestion window protects the hosts' CPU (`station/congestion_window.py`). Satellites report how late their events run. One that is over 6 ms late stretches its prefill,
and at over 12 ms it copies one chunk of rows at a time. A station is *congested* while the median of its reports exceeds 12 ms. It then waits up to 2.5 s longer before a restart
(on fixed lanes, only before a stream's first token). Beyond its first 3 streams it admits none and restarts none, because that would add load:

| A stalled stream | While the station is congested |
| --- | --- |
| On bands, with output | Waits on its holders for up to 15 s, and then gets `overloaded`. No holder times out and no row is recomputed meanwhile. Its connections keep their 8 s limit |
| Any other | Gets `overloaded` |

The scheduler avoids a holder that has not replied to a station, unless that station was recently congested or has no route to it.
Congestion ends with reports that are on time, or once the station is idle. If it lasted 3 s or more, the window then grows gradually, for five times as long as the congestion.

### The step loan

A thousand interpreters on one host each have private copies of the objects that a step touches, so an interpreted step mostly waits for memory. Compiled
code is shared between the processes. A satellite's process therefore waits in a Numba loop (`runtime/wait_loop.py`), which can also run a pass's ordinary steps:

1. Before it waits, the driver asks the node for a *loan* (`protocol/step_loan.py`). The node lends its first pass if a step has started and the
   group's links work, and names the step before which it has something to decide.
2. The loan is the pass's own record, with a C function, the addresses of the pass's memory and KV rows, and an outbox. Nothing is copied.
3. The loop calls that function at each burst's arrival time. It joins the shares, runs the next step, and writes the new shares to the
   outbox (`satellite/bands/pass_function.py`). The loop times them on the emulated link, and sends them.
4. The driver returns the pass before anything else of the node runs: at any other event, when a share is overdue, at the named
   step, or when a burst would lose a frame or outlast its link's state. The node continues from the loan's step, and sends what is left in the outbox.

The loan changes the host's CPU time only. Both paths call the same function and the same link timing
(`emulation/burst_timing.py`), and no event runs before its emulated time. The simulator takes loans too (`runtime/event_loop.py`), so the fault seeds cover them.

The loop also sends, receives, relays and acknowledges packets, unless a frame needs a detour or a retransmission (`runtime/loop_relay.py`). A lone
acknowledgement from the loop wakes no process: its receiver handles it before its next event.

On one host, a frame reaches a satellite through a slot in shared memory (`runtime/inbox_memory.py`). A Unix socket takes the frames that find no free slot,
and all traffic to ground nodes.

## Fixed lanes

A fixed lane is a closed chain of satellite pairs that holds the whole model. Its plan names its satellites, so a stream changes lanes where a
band's lane would slide. The baselines use this layout, as does `mesh` wherever the planner rejects
bands, or with `service.layout = "lanes"`.

Architecture has the common terms, credit, KV copies and the admission queue, and placement describes
how lanes are shaped. Paths are relative to `src/orbitmesh/`.

| Term | Meaning |
| --- | --- |
| pair | Two satellites in the same slot of adjacent planes, never across the seam |
| stage | Consecutive steps on one pair. Both *members* hold all its blocks except the experts, and all its KV rows |
| ring | Two consecutive stages |
| expert host | A satellite to which the lane's plan assigns an expert |
| backup host | A satellite of another lane that holds the same expert |
| visit | A pass, or one chunk of a prompt, while it is in one member's stage |

### A decode pass

A board runs the oldest decode pass that has work ready, and preempts prefill for it. Each member picks its
role for each pass from the plan, its link and what it knows of its partner (`satellite/executor.py`):

| Role | The member | When |
| --- | --- | --- |
| sharded | Computes its share of each step, and exchanges it with its partner | The plan is `sharded`, and the pair's link is usable or its members hold different experts |
| solo | Computes whole steps, and mirrors the KV rows to its partner | It has the turn, or its partner is absent |
| standby | Keeps the input until its partner reports that the stage is finished | Its partner has the turn |

| Plan | The turn |
| --- | --- |
| `sharded` | Alternates between consecutive passes while the pair's link is down or polar. Mirrors then take a detour |
| `alternate` | Stays with a stream, which so keeps its distance from the others. The head stage changes it only to balance the members or to avoid a detour (`satellite/turns.py`) |
| `primary`, in the single-lane baselines | Is always member 0's |

After a sharded stage, member i sends the state to member i of the next stage. A solo member sends it to both. The head stage
starts the next pass itself, and reports the token to the station.

#### Sharding

A share travels in one piece, and overlap hides half of the link delay in every step but the head
(`satellite/sharded_runner.py`).

| Step | Units | A share contains |
| --- | --- | --- |
| Attention | The KV-head groups | A partial sum, and the KV rows of those groups |
| Experts | 16 slices of each chosen expert. Both members run the router | A partial sum |
| Head | 16 ranges of the vocabulary | The best logit and its token id |

If a member lacks a chosen expert, the experts are divided whole, each to a member that holds it. One that no
computing member holds goes to the expert host or backup host with the lowest round trip plus recent queueing
delay (`satellite/remote_experts.py`). While the link of such a pair is down, both members compute the whole
attention step, and exchange only the experts' sums over the detour.

#### Memory-bound boards

Where reading a weight takes longer than computing with it, as on `lumara-fast`, solo passes go through a queue
(`satellite/decode_queue.py`):

- **Batches.** If a board cannot serve its streams one by one in time, for example after the loss of its partner, waiting passes run as one
  operation that reads each weight once. A batch is as small as the load allows, because its tokens are slower than unbatched ones.
- **Deferral.** On a busy board, a pass waits for pending prefill while its stream stays within `service.on_time_budget_s`.

### Prefill

The first stage cuts the prompt into chunks, and keeps several in progress. They alternate between the members, which mirror the rows after each attention
step, so a prompt is pipelined over all boards of the lane.

The chunk size comes from the plan. A memory-bound board uses less if the prompt then finishes sooner, and a long prompt uses more, which needs fewer
frames (`satellite/chunking.py`). On a slow link, chunks stay small, and prefill is paced to leave most of the pair's link to decoding.

Prompts share idle board time by start-time fair queueing. Prefill that has starved runs one operation at decode priority, and a
satellite whose events run late stretches its prefill to save the host's CPU (`satellite/board.py`).

### Runs

Admission, a change of lane and every recovery use one sequence (`station/generation.py`, `station/lane_run.py`):

1. **Open.** The station sends every member the stream's token ids and the holders of its KV rows. Each member
   checks the plan and its blocks, reserves KV memory, and copies the rows that it lacks.
2. **Start.** A stage is ready when a member has the rows, or none is still copying (`station/run_opening.py`).
   The station waits briefly for the other members, and starts at the first position that some stage lacks.
3. **Close.** The members keep the rows as a cache for `service.prefix_cache_s`, one of each pair for at most 90 s, or for 15 s if
   another run has taken them over.

### Lane choice

Each station decides alone (`station/lane_chooser.py`), from three inputs:

| Input | Content |
| --- | --- |
| Forecast | Each lane's token time and bottleneck over the scheduled links of the next few minutes |
| Loads | Streams, prefill positions and reserved KV rows per lane, which stations broadcast on every change |
| Failures | A lane that failed a run is avoided for a while, and one that lacks a member costs more |
| Probes | A lane whose first stage reaches no ready host of some block is *incomplete*, and is chosen only if no other lane has room |

A lane's cost is its worst forecast token time under that load, with penalties for pending prefill, the distance from the station and the KV rows to copy.
Streams therefore leave a lane before it reaches a polar zone, and no weights move for that. If a prompt would wait too long on every good lane, it is
computed in a *prefill-only* run on the lane that finishes it soonest, and the rows are copied.

A station probes a lane when a run times out on it, or a prefill makes no progress for 2 s (`station/lane_prober.py`). When a run fails because satellites are silent, it also probes the 8 cheapest
other lanes, in parallel. Each member of the first stage relays the request to the lane's hosts. A lane is incomplete if after 1.8 s neither has reached
a ready host of every block. The station then asks the missing hosts every 5 s.
A congested station starts no probe.

A decoding stream moves when the gain repays the copy, or at once when its lane closes or gets new members. The required gain rises with the number of
moving streams, and a congested station starts no move. The move happens in orbit (`station/migration.py`):

1. Every member of the new run copies rows while the old run keeps decoding, in rounds, until few are missing.
2. The station names a position a few passes ahead. The new members request the rows before it, and each holder replies when it has computed them.
3. The old head stage sends that pass to the new lane's first stage. The station closes the old run at the new run's
   first token, or the new run if the old one passes the position.

### Failover

| Failure | Detection | Recovery |
| --- | --- | --- |
| A frame or a link | The link layer | Retransmission or a local detour. A pair without its link takes turns |
| One member | Its link is silent, or it ignores a probe, which is sent when a pass is overdue or the pair's link fails | Its partner continues solo. A sharded pass repeats only its current step |
| A member that restarted or missed mirrors | Several tokens in a row were computed without it, or it reports missing rows | The station has it copy the rows from its partner |
| Both members, one after the other | Tokens have been computed without one member for 2 s | A member half a lane away keeps a *backup* of the stage's rows (`station/row_backups.py`). The next run copies from it |
| An expert host | Its reply is overdue | Another replica. After 3 attempts per replica, the member rejects the run |
| Every replica of an expert | The run times out, and a probe finds the lane incomplete | A run on another lane, which copies the rows |
| A pass or a token is lost | No token for about twice the lane's forecast plus a margin, or no prefill progress | A new run on the same lane, with a longer timeout |
| A whole stage | Both members reject the run, or neither answers | A run on another lane. Lost rows are recomputed if the next token is then due within 7 s of the last one. Otherwise the copy is retried, and the connection ends with `context_lost`. A prompt's copy is repeated once if recomputing its rows would time out |
| A partition between two stages | The run times out, and a probe finds the lane incomplete | A run on another lane. A generation that makes no progress for 8.5 s ends, and the next one avoids the lanes on which the stream has stalled. If the partition cuts every lane, `/health` is 503 and streams are refused until it ends |
| A satellite, for over 45 s | The controller misses its reports | A new epoch gives its role to a neighbor |

A backup is updated after each token, at most every 0.25 s, and expires 15 s later or with the holder's own rows. It is a cache that any run may evict. A lane of one stage has none, and a
congested station requests none.

A station logs a warning for each restart and refusal, with the lane and each member's row count when the run opened. A `+` marks a
member that was still copying.

### Admission

A lane has as many stream slots as fit its board time with a reserve for prefill, and fewer if its bottleneck stage would stretch the token time.
A stream is admitted if all of these hold (`LaneChooser.can_admit`):

- A lane has KV memory for it.
- A slot is free, after those that prefill-only runs will need. The last slots are reserved for resumes,
  and for stations that have less than an equal share.
- Some lane has no prefill, or would finish this prompt within twice its on-time allowance.

A request that fails only the last condition may preempt only keys that are prefilling, and none while its own key prefills at any station.

There is no central allocator, so stations that decide in the same instant can together exceed the slots. A stream that loses such a race
for KV memory returns to its station's queue.

## Routing

Each node has one `Network` (`src/orbitmesh/routing/`). Delivery is reliable hop by hop and best effort
end to end: a message may be reordered or lost, and may arrive twice when a link on its route fails.
Handlers must be idempotent. Ground nodes reach each other over the terrestrial network, and a
controller reaches satellites only through a station. This page is about the paths of packets; a band's passes have
routes of their own.

### Routes

1. A packet for a usable neighbor goes straight to it.
2. Otherwise the source writes a shortest-delay route into the packet, or for a bulk packet one with the fewest hops. The route uses only links that
   stay scheduled until 1 s after the current 4 s time bucket. Stations are endpoints, never relays, and `constellation.dead_satellites` are left out.
3. A relay follows the route without decoding the payload. If its next link is unusable, it computes a
   new route around its own failed links and those listed in the packet, and adds its own to the list.
   The new route avoids every link of a silent neighbor. If there is none, it may use any link that is scheduled
   for the current 0.25 s.
4. A station's packet that has no route returns to the station if that is at most 8 hops away, and leaves on
   another of its links.
5. Any other packet with no route is held until one of the node's links returns. After 0.5 s it forgets its failed
   links and starts over once. After that it is dropped.

Failed links are never flooded. On bands, both ends report them to the scheduler. The scheduler floods
the *silent satellites* (`routing/outages.py`) when they change, at most twice a second, and again every 5 s. New routes then leave them out for 12.5 s, so a packet
goes around a lost region from its source, and one for a satellite inside it is held there. Two satellites that report each other are not included.

Routes come from the Bellman-Ford algorithm with a queue, compiled with Numba, over the fixed graph
of links (`orbit/link_graph.py`). A node caches 16 route trees, keyed by bucket, usable links and failed
links. Buckets are staggered by node id, so the nodes of a host do not recompute together.

A station can send the messages for a lane's satellites as one *bundle* to the nearest, which forwards them. The long
route is then used once. A bundle is lost with that satellite, so retries, credit on bands and changes of a group go to each member directly.

### The link layer

A link is **usable** while it is up, its neighbor is not silent, and its contact has more than 0.1 s left.

| Event | Response |
| --- | --- |
| A frame arrives | Its sequence number is acknowledged on the next frame back, or alone after 15 ms |
| A frame arrives again | It is acknowledged and discarded |
| No acknowledgement | Retransmission after the round trip + 25 ms, with backoff. A slow link waits for one largest frame instead of 10 of those ms |
| No acknowledgement for 0.2 s and 3 transmissions | The neighbor is **silent**: its packets are rerouted, and it is probed every 0.25 s |
| A silent neighbor acknowledges anything | It is usable again. Any other frame from it triggers a probe at once |
| The link goes down | Unacknowledged and queued packets are rerouted at once, and a reserved one at its start time |
| A frame is truncated or malformed | It is counted and dropped |

Sequence numbers start at a random base, so a restarted node needs no handshake.

**Lazy acknowledgements.** Handoffs between stages, mirrors, a band's prefill chunks, run control, token reports, satellite reports and bulk
messages mostly flow one way. Their acknowledgement delay and timeouts are longer by an eighth of
`service.on_time_budget_s`, at most 0.2 s, so that one acknowledgement covers many frames. The cost is a slower repair
of a lost frame, so shares, requests for them, probes and expert requests are not lazy. The exception is a stage's last share on a fixed lane
of more than 16 stages, whose acknowledgement then travels with the next pass.

**Repeated frames.** Each hop sends token reports, decode handoffs, head candidates and link reports twice, back to back, so that one loss delays no
token. Both copies are charged. A fixed lane of more than 16 stages repeats only the head stage's handoff.

**Adaptive timeouts.** Each link remembers its longest recent wait for an overdue acknowledgement, up to 1 s, which
decays with a time constant of 4 s. That wait is added once to the retransmission timeout and twice to the silence
timeout, so a slow host does not make live neighbors look silent. It does not delay a frame that an acknowledgement has skipped. A node whose own events run more than
12 ms late also waits four times the difference for each attempt, and a packet is rerouted from silent neighbors at
most three times. A silence of 2 s or more is an outage, and is not
remembered.

### Bursts

The pieces of a share go to the adjacent member of a band's group as one *burst*, outside the link
layer: it has no sequence number and no acknowledgement. Each frame is sent twice instead, which takes microseconds where a retransmission would
take a timeout. Physics has the charges.

If a burst is lost, the receiver requests the share after a timeout. The reply is an ordinary message in one piece, as is any share whose link is
not usable. A dead member is found because it does not acknowledge that request.

### Bulk messages

Weights and copies of more than 4 KV rows wait in a queue per link and leave only when the link is idle, so a token
waits for at most one bulk frame: at 1 Gbit/s, 2.1 ms for 256 KiB of weights or 2.5 ms for 304 KiB of
KV rows. A gap of 1 KiB before each bulk frame lets a small frame overtake it, and not wait for it at every hop.
If a contact would end before its queue drains, further packets take another link when there is one.

A link that a pair uses has about a third of its rate left for bulk frames, and the routes of least delay share the few short links near the poles. So bulk routes
minimize hops, and each source breaks ties differently. After a timeout, a copy of KV rows requests a single row, which is no bulk packet and so shows whether the
holder is alive. Its window then grows by one chunk per reply.

### Limits

| Resource | Limit | Beyond it |
| --- | --- | --- |
| Unacknowledged frames per link | 1,024 | The new packet is dropped |
| Transmissions of one frame | 10 | The packet is dropped |
| Bulk queue per link | 256 packets | The new packet is dropped |
| Held packets per node | 256 | The oldest is dropped |
| Failed links in a packet | 48 | The packet is dropped |
| Hops | 2 × (planes + slots) + 16 | The packet is dropped |

Messages are not fragmented. Of `links.max_frame_bytes`, 32 KiB are reserved for the route, acknowledgements,
message fields and the trace. The planner refuses a scenario in which a message could exceed the rest.

### Counters

`Network.get_status()` reports `sent_frames`, `retransmitted_frames`, `acknowledgement_frames`,
`duplicate_frames`, `malformed_frames`, `relayed_packets`, `rerouted_packets` and `dropped_packets`, and
the gauges `usable_link_count`, `silent_neighbor_count`, `held_packet_count` and `queued_bulk_bytes`. Bursts count only if malformed.

