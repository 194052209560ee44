# Failover, and the seeded fault simulation

The data plane served a full constellation before it had seen one fault. The question was which of its
recovery paths were wrong. All figures are simulated in virtual time on `small` with the 4-layer
stand-in, unless they say otherwise.

## The simulation

One seed (`tests/support/fault_simulation.py`) draws a placement, decode mode, overlap, chunk size, board
speed, weight and KV memory, link failures up to 15%, frame loss up to 5%, duplication, reordering,
truncation and clock skew. It runs 2 to 8 sessions for 30 s under 2 to 12 faults, most of them on
satellites that hold a pass at that moment, and under up to 4 proposed epoch changes. Then it heals
everything, resumes every unfinished stream, runs the checkers on both phases, and waits for runs,
passes, queues and pinned KV bytes to reach zero.

    ORBITMESH_FAULT_SEEDS=0:1000 pytest -n auto tests/faults/test_seeds.py

The first version changed no epoch at all: a satellite counts as failed after 45 s, and no fault lasted
that long. The explicit proposals came from noticing that zero.

Seeds 0 to 999 at commit 310eef6, at 3.5 CPU seconds each:

| | Count |
| --- | --- |
| Faults | 5,981 |
| Committed epochs | 2,048 |
| Tokens received under faults | 221,334 |
| Errors sent: `generation_stalled`, `store_unavailable`, `context_lost`, `no_lane_available` | 598, 242, 174, 10 |
| Exceptions; wrong, lost or reordered tokens; mixed epochs; failed resumes; leaks | 0 |
| Seeds that pass every checker | **998** |

Eleven more seeds with the 32-layer stand-in on `strip` passed.

## The two seeds that fail

In both, a stream is already stalled by one fault, and its station is then paused before the error that
is due at 9 s.

- Seed 428: the pause begins 7.8 s into the gap. The client leaves after 5 s of silence, at 11.2 s.
- Seed 575: a pause of 2 s begins 8.1 to 8.4 s into three gaps. The errors arrive at 10.1 to 10.4 s.

A paused station can send nothing, so no change to the station closes this window. Two changes would
make the seeds pass, and neither was made. A client that gives up 9.8 s after its last token would also
hide a station that never sends its error. A checker that stops the clock while the station is paused
agrees with the API's contract, but it is a weaker test.
[The promise check](promise-check.md) later changed the client, and added a rule that keeps a missing error visible.

## Defects

| Defect | How it showed | Fix |
| --- | --- | --- |
| A lane more than twice as slow as its forecast restarted every token, until the stream failed | Seed 26, with delayed frames: 8 s without a token and without a fault | A restart doubles the decode timeout, up to 4 times, and each token multiplies it by 0.9. `generation_stalled` in seeds 0 to 99: 102 before, 67 after |
| A sharded pass that spent 0.4 s in a stage was taken for a lost share, so a slow or queued board doubled its own work | A trace of a slow board had degraded passes without a fault | Only the time spent waiting for the partner's share counts. Solo passes in the test: 7 before, 0 after |
| The timeout of a remote expert ignored the expert's duration | With 0.28 s per expert, the retries overloaded the host and every run was rejected | The timeout includes twice the work |
| Admission counted prefill-only streams once per lane | A burst of 300 short prompts was admitted into 23 slots | They are counted one by one, and 66 are admitted. The rest of the excess is three stations that decide in the same instant, before each other's loads arrive |
| Two members could join shares that they had split with different overlap settings | Reading. In a test, the attention step raised an exception | A share carries the setting, and is ignored if it differs |
| A late `OpenRun` reopened a closed run and pinned its memory for 30 s | Reading, then a test | Closed run ids are remembered for the lease time |
| A message could exceed `links.max_frame_bytes`, which crashed its sender | Reading | The planner bounds the chunk size or refuses the scenario, and mirrors are split by layer |
| A stream stayed on a draining lane for up to 10 s | Reading, then a test | Draining uses the retry interval of 0.4 s |

One violation came from the checker: it counted the saved tokens of a replay as newly generated, and so
charged the prefill that follows them to the 10 s promise. A replay now counts as a resume.

## Redundancy

The wrong guess was that a restarted member is a standby again once it has copied the context. At a
context of 1,500 it had copied every requested row and still lacked four, whose mirrors had arrived just
before the delayed `OpenRun`. Killing its partner at that moment cost a gap of 3.6 s, of which 2.1 s went
into asking the dead partner for rows. The next repair, 5 s later, fills such a hole. The test therefore
waits until the member appears in a trace, and the second loss then costs under 2 s.

## Backup hosts

The dispatcher picks the replica with the lowest recent latency, whether it is an expert host or a backup
host. The alternative was to use only expert hosts. With 135 MB of weight memory and 8 sessions:

| Seed | Any replica, p50 / p99 ITL | Expert hosts only |
| --- | --- | --- |
| 1 | 244 / 365 ms | 244 / 367 ms |
| 2 | 296 / 489 ms | 298 / 550 ms |
| 3 | 296 / 466 ms | 292 / 454 ms |

The comparison is weak, because in that plan a member of the stage holds every expert and only solo
passes dispatch. It shows no gain from the restriction, so the single rule stayed.

## Refusals with link failures alone

Full-size `chat` runs ended about one connection each with `context_lost`. The first guess was that both members
of a pair were cut off. The failure draw says otherwise: in the one run whose history was kept, no satellite was
cut off near that time, and no pair at any of 573 sampled times of the orbit. That run logged no cause, so which of
the defects below it hit is unknown. A restart or refusal now logs each member's row count.

| Defect | How it showed | Fix |
| --- | --- | --- |
| Routes used only links that last for 5 s. A packet that entered a polar region whose only exit was about to end found no way out, nor did the rest of its flow | `lumara-fast`, 14% of links down: 12 of a lane's 16 members were silent for a station, although all were reachable | A second search over the links of the current 0.25 s |
| A station kept sending through a gateway that was cut off | 28 of 38,028 probes between stations and reachable satellites were lost, at 14%. All 25 that were listed left one station within one snapshot | The packet returns to the station. No probe is lost |
| Lost rows were recomputed in idle board time, so a busy lane refused a stream that lacked a few | Reading, then a test | Up to 8 rows have decode priority, and their copy is not awaited |
| A run could start from one member's short copy while the other still copied | Reading | A stage is ready only with enough rows, or when no member copies |
| The first failed copy ended the connection | Reading, then a test | It is retried until 7.8 s after the last token |
| A copy discarded replies that took over 1 s | [handover.md](handover.md) | They are used |

Refusals were too rare to reproduce: the old code refused nothing in 69,000 tokens at 10% of links down. The first
two defects were found from gaps and probes instead. With all but the first and the last fix, 122,000 tokens at 14%
(the full shell, 4 layers) had no refusal and two restarts. One was the first defect. The other looked like a slow
polar lane, so the timeout now follows the previous gap.

## Gaps after the loss of one satellite

The guess was that passes were lost. Mostly they were late: a detour tried each link of a failed relay in turn, at
0.3 s each, and the station restarted a run that was alive. A packet now avoids all links of a silent neighbor. The
other long gaps were moves away from the degraded lane ([handover.md](handover.md)).

Random satellites of `strip` were killed, paused, isolated and wiped in turn, for 3 s each. A gap counts as affected
if it exceeds 1.5 times the median. One run each, and no stream was refused except one in the first "before" run:

| Board, sessions, prompt | Faults | Driver | Affected gaps, and those over 2 s | Longest |
| --- | --- | --- | --- | --- |
| `lumara`, 36, short: before | 37 | simulated | 317, 22 | 6.5 s |
| The same, after | 37 | simulated | 316, 8 | 4.5 s |
| `lumara-fast`, 16, mean 1,500: before | 33 | simulated | 58, 6 | 2.7 s |
| The same, after | 33 | simulated | 34, 2 | 7.3 s |
| `lumara`, 8, 1,500 | 65 | measured, host-limited | 30, 0 | 1.97 s |
| `lumara-fast`, 16, mean 1,500 | 35 | measured | 84, 0 | 1.76 s |

The two gaps on the fast board followed the loss of a member 0.4 s after its partner had returned.
The eight on `lumara` come
from two faults, so the goal of 2 s at p99 is missed there. In one, two links of the surviving member were down too,
and its passes went around the orbit. In the other, the neighbors took 1.4 to 1.8 s to find the satellite silent.

## The loss of several planes

After a host with an eighth of the planes came back, capacity had not returned within 4 minutes. That did not
reproduce in virtual time, which points to the saturated host. The controller did add to that load: after 45 s it
rebuilt the lost lanes on boards of other lanes, and later moved them back.

| `lumara`, 4 planes wiped for 60 s | Lanes moved | Every block and role back, after the return |
| --- | --- | --- |
| Repair after 45 s | 8 | 65 s |
| **Repair after 300 s while more than a plane's worth is silent** | 0 | 35 s |

Both are sampled every 10 s. On a shell of 16 × 16 at its admission limit, with 4 planes paused or isolated for 60 s,
output was 84 tokens/s before the fault and over 100 from 10 s after its end. The price is that a permanent loss of
several planes is repaired 4 minutes later.

## Standby members

A repair went to every member of the lane, which hid two defects of `alternate` plans. An independent review found both
in simulation, once repairs went only to the members that a pass had named as absent.

| Defect | Effect | Fix |
| --- | --- | --- |
| A restarted member that is only ever a standby never blocks, so it never reported its missing rows | It had 0 of 232 rows after 15 s. The loss of its partner then cost 5.8 s and a recomputation instead of 1.5 s | A standby that lacks more than 4 rows reports its absence |
| Only a share or a mirror ended an absence, and a standby sends neither | A repair every 2 s, and the lane's penalty, until the stream ended | A member that has copied its rows tells its partner |

## Still open

- A restart closes a run that may only be slow. Keeping it until the new run has opened would save such a pass.
- A lost pass costs about 3 s on `lumara`: the timeout, a round trip and the pass.
- During an outage, stations try the lost lanes again every 15 s, because they look empty.
- After the loss of a host, some resumes wait minutes for their contexts: up to 289 s with eight launchers on one machine.

## Two refusals in a whole orbit

Measured at a422787: two of 12,341 requests ended with `context_lost`, both in the snapshot from 5,820 s. The failure
draw cuts off sat-32-27 and sat-32-28 in the snapshot before, and their partners in plane 31 in that one. So the
members that returned lacked up to 10 s of rows, about 15, and their partners vanished before any copy. Only 8 missing
rows are recomputed at decode priority, and I inferred that a limit of one snapshot's tokens would have saved both streams.

That was wrong. Simulated with 4 streams on a lane of 4 stages and tokens of 0.8 s, each stream lacked 11 rows. Detection
and the attempt to copy took 5.2 s. With a limit of 24 rows, all four streams began to recompute at once, and all
ended with `generation_stalled` after 8 s instead of `context_lost`. On `lumara` the one remaining member would need
13 s for 7 streams of 16 rows (calculated). I did not keep the change. Only a third copy of the rows, made while a
partner is absent, would avoid these refusals.
