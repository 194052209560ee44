# Assigning and moving experts

Until "When to move", token times are **calculated** by the lane forecast for one stream, and collision shares are
**calculated** from the 1,075 calibration tokens that the planner used, so they are optimistic for other traffic.
Simulated figures are single runs with the settings of this command and the stated additions:

    orbitmesh simulate strip --workload chat --sessions 27 --duration 200 --seed S --set emulation.seed=S \
        --set board.weight_memory_mb=150 --set service.on_time_budget_s=1.3

That is one lane at the load of one of `lumara-small-memory`'s 15. A script drove the simulator, to count frames and
collisions as well.

## Problem

On `lumara` both members of a stage hold all its experts, so routing skew cannot matter. On `lumara-small-memory` a
member holds the attention block and four of the eight experts, with 15 MB left, and an expert takes 16.9 MB. If
both chosen experts are on one member (a collision), they run one after the other, which costs 4.6 ms more.

## Options

| Model | Assignment | Collision share | Token time |
| --- | --- | --- | --- |
| Default | Random, in the same rings | 41% | 914 ms |
| Default | By co-activation | 33% | 898 ms |
| One expert with 40% of activations | Random, in the same rings | 41% | 913 ms |
| One expert with 40% of activations | By co-activation | 26% | 888 ms |

The gain is 2 to 3%, and no assignment could gain more than 7% (41% of 32 layers at 4.6 ms). Skew helps: the hot
expert shares its member with the three experts that least often fire with it. Activation frequency alone does not
say which those are, so the planner uses the co-activation matrix.

The search exchanges the hosts of two experts while that lowers the expected collisions plus dispatch delay. An
exchange never changes memory use, so the same search serves the first placement and later moves, for any expert
count. A test checks it against all 70 splits of eight experts.

Rejected without a run:

- **Replicas on every unused satellite.** A replica one hop away costs a 5 ms round trip to save a 4.6 ms collision,
  so it gives only redundancy, and a full satellite cannot replace a failed member. Every second one stays empty.
- **Balancing load instead of collisions.** A stage's boards are far from saturated by experts: attention takes twice
  as long as both experts together.

## Frequency against random assignment, and the hot expert

Simulated, seeds 0 / 1 / 2. Random is `--set service.frequency_placement=false`, and the hot model is
`model create --hot-expert-share 0.4`.

| Model | Assignment | Collision share | p50 ITL, ms | p99 ITL, ms | Busiest satellite | Median satellite |
| --- | --- | --- | --- | --- | --- | --- |
| Default | Random | 45% | 975 / 937 / 973 | 1,092 / 1,051 / 1,522 | 68 / 78 / 85% | 38 / 42 / 37% |
| Default | Frequency | 35% | 951 / 924 / 960 | 1,074 / 1,028 / 1,563 | 68 / 75 / 84% | 41 / 46 / 37% |
| Hot | Random | 39% | 959 / 930 / 963 | 1,068 / 1,040 / 1,500 | 71 / 79 / 83% | 37 / 42 / 37% |
| Hot | Frequency | 30% | 945 / 917 / 953 | 1,071 / 1,048 / 1,525 | 67 / 74 / 81% | 41 / 46 / 38% |

Frequency placement lowers the median by 10 to 24 ms in all six pairs. It does not reliably lower p99, which link
failures decide. The hot model's p99 is 0.98 to 1.02 times the default model's. In seed 2, failed links cut members
off twice within the 100 s. With `lumara`'s memory (`strip`, 40 sessions, 190 s), both models give exactly the same
figures: 636 / 717 ms, and 88% and 68% of utilization.

## Token time and frames on small memory

Simulated, seed 0, 220 s. Each of the first rows includes those above it.

| Change | p50 / p99 ITL, ms | Frames per token |
| --- | --- | --- |
| Start | 998 / 1,176 | 474 |
| One request per host instead of one per expert | 999 / 1,170 | 442 |
| A pair without its link stays sharded, with both exchanges over the detour | 960 / 1,114 | 445 |
| **Both members compute the whole attention step instead** | **953 / 1,084** | **418** |
| Prefill progress from 7 stages instead of 34 | Not run alone | 10 fewer |
| Rejected: `decode_mode=alternate`, against the start | 1,284 / 1,442 | 497 |
| Rejected: `prefill_chunk_size=4`, against the start | 996 / 1,181, with 10 restarts and twice the time to first token | 516 |
| Rejected: `stage_count=48` with 38 sessions, against 951 / 1,074 and 440 frames at 200 s | 1,009 / 1,206 | 590 |
| Rejected: `overlap=false`, against the same | 971 / 1,086 | 440 |

A lane spans over half an orbit, so about five of its pairs always lack their link. A solo member waited for a round
trip over the detour, and an exchange crosses it once. The whole attention step takes as long as half of it and a
second exchange, and saves those frames. It raises the board time of such a stage from 14 to 25 ms.

Three lanes (8 planes, 48 sessions with short prompts, 120 s) test the backup hosts, because polar members are cut off
twice in that run. With the changes above and those made to failover meanwhile, p50 / p99 / p99.9 went from
1,004 / 1,232 / 10,534 ms with 10 errors to 945 / 1,112 / 1,241 ms with none. Sending decode handoffs twice, as short
lanes do, gave 945 / 1,100 / 1,168 ms for 523 frames per token instead of 438, so lanes of over 16 stages do not.

- **Cut-off members.** In the failure draws, a lane has one about every three minutes. A single lane has no backup
  hosts, and each case ended all its streams with an error. It now keeps a second copy of every expert on distant unused
  satellites. A member that returns now reports its missing rows at once, which lowered the longest gap of those
  seconds from 1,830 to 1,330 ms, and seed 2's p99 from 1,563 to 1,502 ms.
- **Dispatch.** A host's wait is now a mean over replies, and a late reply ends the penalty of a timeout. Before, one
  timeout diverted requests to backup hosts for up to 11 s (calculated). This was not measured by itself.
- **Without link failures,** p99 is 1,014 ms in seed 0 and 973 ms in seed 2, so the ratios are 1.06 and 1.54.

Measured on real processes (`bench`, 20 sessions, 2 cores, one run, host-limited with 12.8 ms of lateness): 952 /
1,130 ms, all requests on time, no refusal and no wrong token, with 1.45 cores for 17.6 tokens/s.

## When to move

The first design drained a lane for an exchange, because the old and new blocks do not fit together, and moved when
0.03 expert times per exchange added up to repay that. At full size, many lanes moved after 300 s of stationary traffic,
and their KV copies saturated the hosts. Generated text routes a little differently from the calibration prompts, and
the noise test took a stream's positions for independent samples. Refitting to stationary traffic gains 2 ms per token,
and refitting to a single topic gains 5 to 13 ms.

Calculated from 112 generated replies per model, with streams drawn from `chat`'s topics:

| Least gain per exchange | Layers moved for 30 / 300 streams | The same, hot model | Collision share after a change of topic |
| --- | --- | --- | --- |
| 0.03 | 5.9 / 3.8 | 9.8 / 10.5 | 39% to 29%, in 21 layers |
| 0.05 | 2.7 / 0.7 | 6.4 / 4.0 | 37% to 29%, in 19 layers |
| 0.07 | 1.0 / 0 | 2.2 / 1.0 | 37% to 30%, in 16 layers |
| 0.09 | 0.2 / 0 | 1.0 / 0.05 | 35% to 30%, in 14 layers |

The limit is now 0.08, and 0.10 at the 5,000 positions that a small fleet keeps. Prefill is no longer counted: with it,
the first prompts of a run moved experts after 34 s. [Epochs](epochs.md#exchanges-between-full-satellites) describes
how an exchange avoids the drain.

Recovery, simulated for 779 s with this workload. The only topic changes at 390 s.

```toml
sessions = 24
duration_s = 779
ramp_s = 20
warmup_s = 60
topic_exponent = 50
topic_drift_s = 390
[turns]
prompt_tokens = { mean = 30 }
output_tokens = { mean = 80, sigma = 0.3 }
pause_s = { mean = 2 }
mean_per_conversation = 1
```

| Collision share in minute | 1 | 5 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- |
| Hot model, one lane, seed 1 | 29.0% | 23.4% | 29.1% | 27.1% | 25.5% |
| Its first plan on the same tokens | 30.0% | 30.1% | 24.6% | 24.8% | 24.6% |
| Default model, two lanes (6 planes), 36 sessions | 32.5% | 31.2% | 35.2% | 35.4% | 33.8% |
| Its first plan on the same tokens | 32.9% | 32.2% | 35.3% | 35.7% | 35.3% |

Moves began 180 and 230 s after the change and had not finished at the end. No stream got an error. One point of
collision share is 1.5 ms per token, which the changing links hide in the ITL of a minute.

## What failed

- Sending a prefill chunk's rows with the report of its finish saved no frame. The rows leave after the attention step
  on purpose, because the partner's next chunk waits for them.
- Backup hosts were first required to be in another plane than the expert's host. On a shell with two lanes that
  left some experts with none. The same plane is now the last resort.
- A replacement member did not get the experts that had a second replica in its plane, because the rule that replicas
  use different planes excluded it. A member's replacement is now exempt.
- An exchange in one lane invalidates the backup hosts that other lanes name. A lane now gets a new epoch, with no
  block transfer, when an expert with one host has no valid backup left.

## Still open

- A member that is cut off costs each stream one gap of about 1.6 s, mostly two probe intervals.
- Half of every expert on each member would remove collisions, about 50 ms per token (calculated), and with them any need
  to move experts. It needs blocks smaller than an expert, and was not built.
