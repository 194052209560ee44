# Assigning and moving experts

Token times are **calculated** by the lane forecast for one stream, as the median over lanes and 24 orbit times.
Collision shares are **calculated** from the stand-in's 1,075 calibration tokens, the same counts that the planner
used, so they are optimistic for other traffic.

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

## When to move

An exchange on `lumara-small-memory` cannot hold the old and new blocks at once, so it costs a drain of the lane.
A search on noisy counts always finds some gain, so each exchange must exceed four standard deviations of the
sampling error and 0.03 expert times, and the lane's total gain must repay the move within 30 minutes. With 20 to
20,000 fresh tokens from an unchanged distribution, no lane moves (`tests/placement/test_revision.py`).

After the routing changes from the default model's to the hot-expert model's, on one lane:

| Counts available | Collision share | Token time |
| --- | --- | --- |
| Before the move | 39% | 908 ms |
| 1,075 tokens | 33% | 897 ms |
| The same counts times ten | 28% | 890 ms |

## What failed

- Backup hosts were first required to be in another plane than the expert's host. On a shell with two lanes that
  left some experts with none. The same plane is now the last resort.
- A replacement member did not get the experts that had a second replica in its plane, because the rule that replicas
  use different planes excluded it. A member's replacement is now exempt.
- An exchange in one lane invalidates the backup hosts that other lanes name. A lane now gets a new epoch, with no
  block transfer, when an expert with one host has no valid backup left.
