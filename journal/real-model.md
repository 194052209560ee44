# Serving a real model

The goal was a readable chat with Granite 3.1 1B (24 layers, 32 experts, top-8, 2.77 GB in bfloat16) on a
host with 2 cores and 24 GB. The kernels already agreed with `transformers`. The problems were all in code
that had only seen the stand-in, whose largest block is 8 MB; Granite's is 100 MB.

## Disk

The `granite` plan puts 261 to 375 MB on each of 48 satellites, at one byte per weight. Real blocks have two
bytes per weight, so the first start would have written about 33 GB (calculated, never run).

| Option | Disk | Outcome |
| --- | --- | --- |
| 16 satellites | About 11 GB (calculated) | Not built: two lanes leave nothing to fail over to while one is polar |
| Store only digests | None | Not built: a satellite's disk would no longer hold its blocks |
| Hard links to one copy per host | 2.7 GB (measured) | Chosen |

Hard links cost independence: damage in place reaches every holder. So they apply only from 0.5 GB of
weights, and fault tests on the stand-in keep separate files. The shared file is named after the block, not
its digest, and is compared before each link. That needs no garbage collection, and repairs a damaged copy.
The simulator's disks had the same multiplication in memory, and now share equal files.

## Other defects, found by reading

- A holder read the whole block file for each request of 128 KiB: 770 reads of 100 MB for one transfer of
  the head (calculated). It now reads the range. A wiped satellite fetched 750 MB within 22 s (measured).
- `kv_memory_mb` was inherited as 2,000. Host rows are float32, twice the charged size, so the bound was
  192 GB. At 150 it is 14.4 GB (calculated).
- Without a scenario, `up --model` chose `lumara`, where hundreds of satellites would each read a 100 MB
  block at once. `config.json` gives the size before any download, so the size now selects the scenario.

## Timeouts

We expected 30 ms of host CPU per position to trip the stage timeouts. It does not for a few streams, and no
timeout was changed: the emulated boards need 122 ms per position (calculated), four times the host's time.

Measured on real processes, on 2 cores at the lowest priority on a shared host, with 5% of links down. Each
row is one run, with replies of 40 tokens.

| Streams × prompt tokens | First token | p50 gap | Longest gap | Errors |
| --- | --- | --- | --- | --- |
| 1 × 88 | 3.8 s | 172 ms | 0.18 s | 0 |
| 1 × 528 | 17.8 s | 181 ms | 0.19 s | 0 |
| 4 × 89 | 4.5 to 7.7 s | 170 to 177 ms | 0.74 s | 0 |
| 4 × 529 | 49 to 74 s | 190 to 286 ms | 1.8 s | 0 |
| 12 × 89 | 7.7 to 13.5 s | 235 to 379 ms | 2.3 s | 0 |
| 12 × 89, just after three kills | 23 to 37 s | 226 to 254 ms (completed streams) | 9 s | 5 of 12 |
| The same at `time_scale` 3 | 12 to 38 s | 514 to 717 ms | 4.6 s | 0 |

In the row with errors, three lane repairs competed with the streams for the two cores. Five streams ended
with an explicit error. Admission counts board time, and the boards of `granite` equal about 12 host cores
(calculated), so it cannot protect a smaller host. This is not fixed; the documentation states the limit.

Memory (PSS) peaked at 8.5 GB while loading, and was 3.9 to 5.4 GB while serving.

## Correctness

`tests/runtime/test_granite.py` streams three chats, one in Chinese, and in two of them kills the satellite
that has just run an attention layer. Token ids and state digests equal `orbitmesh reference`; token ids and
text equal `transformers` in float32. It passed in 142 s on 2 cores. In three separate kills under one
stream, the longest gap was 0.62 to 0.68 s (measured).

## Compilation

With a cold cache, four operations were compiled twice: the mesh passes read-only arrays, and the reference
passed writable ones and integer literals. With equal types, the reference's first call fell from 4.9 s to
2.2 s of CPU (measured), with the same digests and decoding speed.

## Start and footprint

Measured on real processes, on 2 cores: the start takes 55 to 130 s, the state directory 2.8 GB, and the longest gap across a satellite kill 0.7 s.
