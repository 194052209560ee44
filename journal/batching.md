# Batching decode passes

Figures are **simulated** as in [turns.md](turns.md), unless they say otherwise.

## Problem

On `lumara-fast`, reading a weight takes ten times as long as one position's arithmetic with it. 1,600 sessions need
about 78% of all board time, and a member that loses its partner needs twice its own.

## What a batch costs

I expected a batch of two to be nearly free. It is not: the streams share the attention weights and the head, but
few experts and no KV reads. Calculated for the stand-in's routing, a context of 300 and 20 ms of handoffs:

| Batch size | 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| Distinct experts per layer | 2 | 3.4 | 4.4 | 5.1 | 6.1 |
| Token time (ms) | 161 | 197 | 225 | 247 | 280 |

A batch of two in every stage uses the whole budget of 200 ms before any link fails. Passes that leave a stage
together also reach the next one together, so batching whatever waits would keep them at that speed for good.

## Decision

A board batches only if it cannot serve its streams one by one within 1.4 times a token's board time, and then uses
the smallest size that can. Batches dissolve when the load falls. The arithmetic still runs per stream, which gives
the same bits, and the board is charged for the batch.

One lane without link failures, with short contexts and the real kernels. p50 / p99 ITL in ms:

| Streams | Lost members | Without batches | With |
| --- | --- | --- | --- |
| 8 | 0 | 157 / 157 | 157 / 157 |
| 10 | 0 | 177 / 177 | 177 / 177 |
| 12 | 0 | 212 / 212 | 204 / 234 |
| 16 | 0 | 282 / 283 | 202 / 228 |
| 24 | 0 | 422 / 423 | 254 / 305 |
| 6 | 1 | 212 / 212 | 185 / 187 |
| 8 | 1 | 282 / 282 | 174 / 179 |

With one member lost, only its stage batches, and a full lane stays within the budget. That is the gain in practice.
Under `chat`, batching changed nothing: 216 against 215 ms at p99 with 194 sessions.

## Why the forecast ignores batches

Batches form only on a saturated board, so they leave no time for prompts. With admission disabled and 290 sessions:

| | Tokens/s | p50 / p99 ITL | On time | First token p50 |
| --- | --- | --- | --- | --- |
| Without batches | 793 | 187 / 241 | 7% | 5.6 s |
| With | 799 | 187 / 243 | 7% | 5.0 s |

Admitting streams into that capacity would serve them late. It would pay with a budget of 230 ms or more, if
boards also waited for a second pass while they still had idle time. That is not built.

## Deferring passes for prefill

A token takes 165 ms and may take 200. A board with pending prefill holds a pass until it would end 186 ms after its
stream's previous pass on that board. The rule needs no message: any earlier delay in the cycle is already in that
interval, so the delays of several stages do not add up.

| Sessions | p99 ITL without | With | On time without | With |
| --- | --- | --- | --- | --- |
| 145 | 206 | 211 | 96% | 98% |
| 170 | 200 | 206 | 70% | 85% |
| 194 | 207 | 210 | 43% | 56% |

It trades 3 to 6 ms of p99 for the on-time share. The first row is older than the lower contention term. Boards that
are less than half busy do not defer, so 400 sessions rarely pay for it.

## Not built

Letting prompt positions ride in a decode pass saves only the attention weights, and makes that pass read all
eight experts: 4 ms more per layer (calculated).
