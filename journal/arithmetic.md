# One arithmetic for every split and CPU

## Problem

A step may run on one satellite or be split over two, alone or in a prefill chunk, on hosts with different
instruction sets. Every variant must give the reference's state digest. Float addition is not associative,
BLAS changes its order with the batch size, and library `exp` changes with the instruction set. The kernels
also run about 60,000 times a second each (calculated), so they must cost microseconds.

## Decisions

**Fixed-point sums.** A fixed tree of float additions would be exact too, but only for splits at the tree's
nodes, and each join would have to wait for its operands in order. Converting each unit to int64 makes
every split and arrival order equal, at twice the bytes per state. With 30 fractional bits the truncation
error is 1e-9 per unit, and a unit saturates at 6.7e7. The tree was not built.

**An explicit 16-lane vector type.** A satellite computes 8 of 16 head groups, a count known only at run
time. Automatic vectorization needs longer loops, and specializing on the shape would mean a compilation
for each model. Neither was measured. `simd.py` defines the type in LLVM IR instead, with one head group per
lane, and masked loads so that the other member's groups are never read. One tiled matrix layout serves
all projections.

**bfloat16 stays bfloat16.** A shift widens it exactly at each load. Granite's blocks take 2.77 GB (measured)
instead of 5.54 GB (calculated). The cost is a second compilation, about 12 s, once.

**No C math library.** `exp` is a polynomial with a relative error below 2e-7, sine and cosine are float64
series, and the rotary frequencies come from `decimal`.

## Measured

One core of an AMD EPYC with AVX-512, warm caches, called from Python, best of 5 runs of 500 calls. The
first figure is from an almost idle host and the second from a busy one.

| Stand-in kernel, one position | µs |
| --- | --- |
| Attention, 8 groups, context 301 | 5.2, 7.4 |
| Attention, 16 groups, context 301 | 5.4, 7.7 |
| Attention, 8 groups, context 1 | 2.0, 3.1 |
| Router | 1.6, 2.7 |
| One expert | 1.0, 1.7 |
| Half of the head | 78, 79 |

Half of the groups cost as much as all of them, because either fills one vector. In a cluster the KV rows
are not in cache, so attention will cost more than this.

The reference decoded 200,000 tokens (465 conversations of two turns) in 8.2 s and 160 CPU seconds, on 32
cores with a load average of 60. Alone, it takes 0.4 ms per token.

Granite 3.1 1B loads in 17 to 27 s on the busy host, and takes about 30 ms per position (calculated from
132 positions in 4.0 s). For an English and a Chinese prompt, its 64 and 45 greedy tokens equaled those of
`transformers` in float32.

## What did not work

- The first `Kernels` constructor switched compilation off on the shared Numba dispatchers, so that a
  read-only input could not trigger a compilation inside a satellite. That is a race between the reference
  decoder's threads. Each signature now has its own dispatcher.
- Granite's first load peaks at 8.2 GB of resident memory: the mapped file, the packed blocks, and their
  copy in one array. Packing in place would save 2.8 GB (calculated), and is not done.

## Version 2: projections in pieces

The figures above are of version 1. In it, RMSNorm scaled the state before the projection, so no product could start before the
last column of the state had arrived. Version 2 applies the scalar afterwards, and cuts an expert into 16 slices instead of 4.

- **Pieces.** A float32 accumulator takes the input rows in index order, so a cut between rows or columns changes no bit.
  `tests/model/test_pieces.py` computes random pieces in NumPy and compares the bytes, in float32 and bfloat16.
- **Groups.** `tests/bands/test_step.py` runs every class split of two and three members. Each member's missing quarter is NaN
  in its weights, so a read of it fails the test.
- **The router is unchanged.** The design defined its logits as a fixed-point sum of per-unit terms, which would have made a
  derived matrix part of the arithmetic. The preview is only a prediction instead. On the stand-in it names the router's experts
  in more than 99.5% of 512 layer passes, and a negated preview changes no bit.
- **The preview's own bits matter anyway,** since it became a block that satellites on different hosts exchange and verify.
  `np.einsum` does not promise an order of additions, so the matrix is now a sum of outer products in row order.
- **Granite 3.1 1B** still gives the 30 greedy tokens of `transformers` in float32, with every head shard's best logit
  within 0.001 (measured).
