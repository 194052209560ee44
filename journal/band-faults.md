# Faults on bands

The band data plane was written without a fault test. This entry lists what a review, the band seeds of
`tests/support/fault_simulation.py` and the directed tests in `tests/faults/test_bands.py` then found.
All figures are simulated, on `small` with the 4-layer test model, where a token takes 117 ms.

## The seeds

A band seed draws 4 to 10 planes, 2 to 4 rings, whole or sliced experts, 0 to 2 mirrors, a spare price (0 forces
third members, 100 removes them), 30 MB to 2 GB of KV memory, up to 16 sessions, and prompts long enough for two
pipelines. To the lanes' faults it adds a ring's links, a whole plane, all holders around a satellite, and the
scheduler's station, whose pause or isolation gives two schedulers. Impairments and clock skew are the lanes'.

The first 48 seeds had 7 failures: five leaks and two streams that never ended. None gave a wrong token, and no
later seed has. Exact sums make every fork and repetition harmless, so all the bugs were in liveness.
The seed numbers below are of that first run. The draws of prompt length and board speed changed afterwards,
because a sixth of those seeds spent their 30 s in prefill and saw hardly a token.

On commit 63d45a5, compiled, 304 seeds ran from seed 0 on, and all passed. The goal of 10,000 is still open.

## Bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| Seeds 4, 7, 14, 23, 30 | A run stayed open for ever. By review: a worker that missed its `CloseRun` kept fetching rows, and each fetch renewed its lease | Only a copy that the station asked for renews it |
| Seeds 31, 38 | A resume stayed open without tokens. The next two rows are the unbounded waits that the review found; neither seed was traced to one | |
| Review | Waiting for a vacant lane counted as progress, and two new lanes that overlap each wait for the other | The wait ends after 3 s, and every phase has a stall deadline |
| Review | One failed copy counted against every later source, so prefill and copy could alternate without end | Failures are forgotten at each change of phase |
| Review | One short ring discarded the rows that the other ring was still copying | The source keeps its holders, and only its count falls |
| Review | A run that had waited for credit was restarted as soon as it got it | Credit sets a new deadline |
| Review | Only the first ring's first member reported declines | Any holder sends `HolderAbsent` |
| Review | A route started when the station's clock said so, up to 2 s late under skew, while its old holders go after 3 s | A satellite limits the start to 150 ms after arrival |
| Review | A mirror without KV memory ended the stream, and its rejection made the scheduler avoid the satellite for all streams | It closes its own run, and only members become suspects |
| Review | An exception in a generation stopped the station | `fail_on_exception` on each entry point |
| Restarted mirror | A mirror that restarted within a few seconds stayed empty while the station counted it | It declines the next `Mirror`, and is refilled |
| Pair link | A member that joined during the head never got the last ring's candidate: 62 ms for that token | The member that regroups forwards it |
| Pair link, without any fault | A member that changed routes between tokens told only the new members. The others had ended the token 3 ms earlier, on the old route: 76 ms | It tells old and new members, at a stage's end too |
| Two kills | A pass without a fallback ignored the station's new route until its step ended, which it never did: 2.5 s | A blocked pass follows that route at once |
| Review | A lane without any working pair waited for the 4 s review | The scheduler reseats its streams at once |
| Two kills | A new holder waited 1 s for each dead source: 2.1 s | `Placement.lost_holders`, which restarts those copies |
| Lost plane | The scheduler measured routes through dead satellites, and chose workers and lanes across the cut | Routes avoid silent satellites, and an unreachable seat costs the most |
| Slow links | A copy goes layer by layer, and reported the minimum over its layers, so it showed no progress | It reports the sum |
| Link in a group of three | The member that reports tokens still waited for its candidate when the hub's next pass replaced its own. The report was lost, and the station restarted the run: 0.69 s | Every member keeps the report, and sends it before it requests a share or regroups |
| Two kills, groups of three | The scheduler had no group without the dead hub at 0.55 s, and the station waited for its stall timeout until 0.82 s: 2.04 s | Such a placement leaves the run one more token time |
| Two kills, groups of three | After a partial reply, a copy asked a dead holder before one that had replied in this run, and waited 1 s: 2.18 s | Holders that have replied come first |
| Seed 512 | In a shell of four planes, both bands had a ring over a pole for minutes, and every stream was refused | If no band has a scheduled link, a stream gets a seat whose pairs exchange over detours |
| Seed 1 | With the last layer alone in its ring, the scheduler raised an `IndexError` | That layer's second stop takes the layer's own progress |
| Seeds 10148, 10162 | After a regroup, a member with 4 pieces joined a share of 7, and charged 0.03 ms too little | A share with another layout is charged the overheads of 7 pieces |
| Seed 10261 | A paused worker missed its `CloseRun`, and so did the workers after it. They computed the whole prompt for nobody, for 34 s | A station answers the progress of an unknown run with `CloseRun`, which that worker passes on |
| Seeds 4227, 6380 | After one timeout per holder, wiped satellites fetched all their weights over one ground link: in seed 4227 until about 145 s | After a block from a station, a satellite that has dropped a source requests the holders again: until under 69 s |

## What was tried and dropped

- Absent members in `TokenReport`, carried by the route. Every token repeated them, so the station needed a filter
  per route version, and a restarted mirror was still never noticed. One message for both cases replaced it.
- Treating a holder that the placement no longer names as dead. When a lane moves, its live holders leave the
  placement together with the dead ones, so that says nothing. The scheduler now names them.
- Restarting at once when the scheduler's groups include a lost holder. The members had already slid to a pair that
  the placement no longer named, and their token was 50 ms away.
- Timing a failed pair link at the client. The report's route used the same link, and its detour of 88 ms on `small`
  hid the slide. The test times tokens where they are chosen.

## What remains

- If both members of a pair die, nobody holds the pass, and only the station's stall timeout finds that:
  twice the token time plus 0.6 s. On `lumara` this is 1.6 s (calculated), before the copy to a new pair, so that case
  exceeds 2 s there. Keeping the input in the previous ring would save about 0.6 s, and cost a timer for each stage.
- A token report that is lost, or 0.3 s late, restarts the run, as on fixed lanes.
- A lost worker restarts its prompt from the rows that survive, not only its own chunks.
- By review, untested: a last layer's worker that already holds its rows reports a prompt as finished too early. The
  lane's copy then fails, and prefill starts again from the rows that exist, which costs time.
- Prefill has no minimum share of a board that decodes. Between prompts, starvation is [fixed](prefill-pipelines.md#the-order-on-a-board).
- Bands do not work on slow links. With the 32-layer model, the slow-link test that fixed lanes pass at 10 Mbit/s
  ends streams with `generation_stalled` on bands, and passes at 100 Mbit/s. Sending decode mirrors as bulk
  traffic, as the lanes do, did not cure 10 Mbit/s, and left a gap of 3.5 s at 30, so it was not kept. The planner would
  have chosen bands on `lumara` at both rates. It now takes lanes where a token's rows need a tenth of its time on a link.
- A link that fails during the last ring's head leaves one member of the first ring without its candidate for a
  timeout, about 55 ms.
- A lane at a band's edge has three holders per ring, so the loss of the hub leaves it no pair. Its three new members
  then each copy all rows over the same long route: 0.8 s for 456 positions. The two-kill test has little margin there.

## The cost of a seed

CPU time on a busy host. A band seed took about 18 s under pytest, which runs from source. `tests/support/run_seeds.py` runs the compiled modules,
forks each seed from a process that has loaded the Numba functions, and collects no garbage: 7.8 to 8.8 s over about 800 seeds, and 4.8 s on fixed lanes.
Compiling alone gave only about 1.4 times, on six seeds.

In 20 seeds, planning and starting the cluster took 12%, bursts 13%, handoffs 8%, and no other kind of event more than 5%. The reference decoder takes about 4%.
Sharing plans between seeds was not built: the seeds draw 108 different group models, so it would pay only after hundreds of seeds on one host.
`np.partition` took 0.9 ms for each top-k token, so a heap finds that threshold now.

Of the seeds 0 to 39, at least 3 reach each of the 24 situations in `band_coverage.py`. The rarest are a fork and full KV memory (3), a third member's death (4)
and a lost scheduler (5). Bands have no group of one, which the lanes' seeds cover in `alternate` and `primary` mode.
A few seeds deliver no token in their 30 s, such as 6 and 7, which have long prompts on the slowest board.
