# Frames between hosts, and lateness on several hosts

## The problems

- A frame between hosts was sent as UDP datagrams of up to 60,000 bytes. At MTU 1500 that is 41 IP fragments, and one lost
  fragment loses the frame. A real model's KV chunk has up to 960 kB, or 16 such datagrams.
- On eight hosts of 8 cores, p99 lateness was 23 to 43 ms, against about 5 ms on one host of 32.

Figures are measured on real processes unless marked. *Namespaces* are two network namespaces of one shared machine, on
3 cores, joined by a veth with MTU 1500 that drops 0.5% of packets each way. *Machines* are four virtual machines with etcd, whose
traffic crosses software tunnels. The first also runs `bench`, and each spends 0.3 to 0.6 cores on other processes.

## The transport

The nodes' link layer already acknowledges frames, repeats them after about 25 ms, and declares a neighbor silent after
200 ms. So the transport need not be reliable. It must lose few frames, and must never hold one back for long.

| Option | Evidence | Verdict |
| --- | --- | --- |
| TCP per pair of hosts | Not built. A relay process adds two wake-ups, and one lost packet blocks every node's frames | No |
| TCP per pair of nodes | Not built. Linux repeats a lost last packet after 200 ms and a lost SYN after 1 s, both past the silence timeout. It needs send queues, reconnection and eviction in every satellite | No, although it alone has congestion control |
| SCTP, QUIC | Not built. The test kernel has no SCTP. QUIC has the same connection state, in each of a thousand processes | No |
| MTU-sized packets without a code | Calculated: 3% of 8 kB frames and 97% of 960 kB frames are lost | No |
| One XOR packet per 4 | Calculated: 4% of 960 kB frames are lost, for 25% more packets | No |
| **MTU-sized packets with an erasure code** | Below. No connection, timer or order, so a partition, pause or restart leaves nothing to recover | Yes |

| Library | Encode / decode with a loss, µs: 8 kB | 62 kB | 1 MB | Remark |
| --- | --- | --- | --- | --- |
| `reed-solomon-leopard` | 3 / 393 | 13 / 445 | 415 / 1,914 | The fastest, but I found no wheel for Python 3.13 or 3.14 |
| `zfec` | 19 / not measured | 290 / not measured | | At most 256 packets, and GPL |
| **`raptorq`** | 75 / 66 | 262 / 232 | 4,739 / 4,319 | RFC 6330. One wheel for every Python, but I found none for ARM |

Payloads that arrived in the namespaces, paced, one run:

| Payload | Sent | Arrived before | Arrived now | Sender's CPU per payload, before / now |
| --- | --- | --- | --- | --- |
| 1 kB | 2,000 | 1,995 | 1,990 | 78 / 73 µs |
| 8 kB | 1,000 | 976 | 1,000 | 145 / 388 µs |
| 60 kB | 500 | 82 | 500 | 0.4 / 1.4 ms |
| 960 kB | 50 | 0 | 50 | 4.9 / 15.9 ms |

I expected 407 of the 60 kB payloads to arrive before. Probably the incomplete datagrams filled the kernel's reassembly memory;
that was not isolated. A one-packet payload has no redundancy: the link layer repeats it. A 960 kB payload occupies its sender for
16 ms, which that satellite's other frames wait for. UDP segmentation offload would cut this, and was not tried.

Granite in the namespaces, 3 sessions for 100 s: 840 tokens, all verified, no refusal, no IP fragment, p50 / p99 ITL 174 / 242 ms
and first token 2.3 / 8.8 s. The run was host-limited, with a p99 lateness of 72 ms.
The old transport and division gave 594 tokens, one refusal, a p99 ITL of 1,902 ms and a stall of 8.5 s. That comparison is weak:
it is one run each, and the payload test above shared the old run's link for its first seconds.

`small` in the namespaces, with a partition of 15 s and then a pause of one host for 15 s: 1,463 tokens, all verified. Four streams
were refused with `context_lost`, and the longest gap was 16.1 s.

## Lateness

**Wrong guess: the path between hosts.** A remote packet wakes its receiver twice, because it cannot set the timer. But a
host of `lumara` received only about 250 packets per second at 100 sessions, and a bare timer beside the cluster, with no network,
had a p99 lateness of 3 to 15 ms. The second wake-up stays.

**The delay counted from the wake-up.** That was true, but it hid lateness instead of causing it: a late receiver moved the frame's
emulated arrival, which lengthened the token. The delay now counts from the kernel's receive timestamp. Its gain alone was not
measured. The real transit time is still added. Subtracting it would take two hosts' clocks for one delay, and the physics
measures each delay on one; this is the slower reading.

**Satellites waited for a core.** At niceness 12 a satellite has a fifteenth of the weight of a station, a launcher, etcd or a kernel
thread. With 32 cores it finds an idle one. With 4 or 8 it often does not. On 4 × 4 cores at 50 sessions, priorities were changed
every 20 s within a run:

| Run | Busiest host | Satellites at 12 | The same, launchers and etcd at 19 | Satellites at 0 |
| --- | --- | --- | --- | --- |
| Old transport and division | 58 to 67% busy | 32, 39, 47, 39 ms | 32, 29, 29, 32 ms | 6.4, 4.9, 9.0, 4.7 ms |
| New ones, with status polled every 2.5 s | 74 to 81% busy | 39, 102 ms | | 47, 25, 28, 12, 26 ms |

The first row made me think that niceness was the whole cause, and it is not. Its cycle of 60 s also equals that of `bench`'s
memory sample, which may have favored one column. Whole runs, alternated, with all changes of this file together:

| Machines | Sessions | p99 lateness before | Now | p99 ITL before | Now |
| --- | --- | --- | --- | --- | --- |
| 4 × 4 cores | 50 | 30 ms | 28, 30 ms | 726 ms | 728, 731 ms |
| 4 × 8 cores | 100 | 1.7 ms | 1.5, 2.1 ms | 721 ms | 723, 723 ms |

So whole runs show no gain. What they show is that lateness follows the busiest host's load, and not the number of hosts: under 2.2 ms
where the cluster uses 30% of the cores, about 30 ms where one host is 55 to 65% busy, and 64 ms where it is 85 to 88% busy (old code, 100
sessions on 4 × 4). I kept the change of priority because of the comparisons within a run, where niceness 0 also cut the satellites' mean wait
for a core on the busiest host from 0.5 to 0.7 ms to 0.3 to 0.4, and from 1.4 to 2.0 ms to 0.8 to 1.1. Why the first row's 5 to 9 ms did not
return in whole runs is unexplained: the late wake-ups that are no longer hidden may be part of it. Eight hosts at 400 sessions were not run again.

The niceness keeps stations responsive on a saturated host ([host-cost.md](host-cost.md)), so the launcher now applies it only
there. Raising the stations' priority instead needs a privilege, and would delay satellites in the same way. A satellite cannot decide
alone: a late one would lower itself among the others and starve. With 400 sessions on 4 × 4 cores, the two saturated hosts
lowered their satellites and restored them afterwards, and every stream was resumed or refused within 10 s.

## Dividing the satellites

Calculated for bands on `lumara` with eight hosts:

| Division | Exchanges that cross hosts | Streams that lose all KV rows with one host | The fleet without that host |
| --- | --- | --- | --- |
| About 4 consecutive planes each | Those of 7 of the 32 pair positions, 64 or more per token, and most mirrors | About 3%; about 12% more lose a member | Cut in two, because of the seam |
| **4 consecutive slots each** | None; only relays to stations and prefill on other bands | 12.5% | Connected: each plane is a ring with one gap |
| Bands in turn | None | 12.5% | Cut in two |

At 0.5 ms of transit, 64 crossings add 32 ms to a fifth of the streams, which is 6% of p99 at all times. A lost host is rare, and costs
time but no token. So hosts get slots. The launcher counts the stages and lanes that either axis would split, so a plan whose rings
follow the planes gets planes. The machines above ran lanes of 4 planes × 4 slots. Bands were not measured on several hosts.

A host whose satellites change must preload them again, so its state directory's digest now covers its nodes. The test of a replaced
host also found that it waited for ever for a node that a running fault had killed before its first status.

## Remote frames in the wait loop

With one band per host, every hop along a plane has a remote end. Its sender and receiver both entered the interpreter, and ended their loans. The loop now reads
the socket into its own inbox, and sends the frames, bursts and acknowledgements that fit one packet. Coded payloads still go through the interpreter, so at
MTU 1500 copies of rows gain nothing. The packets are unchanged.

| The packet's tag in compiled code | Verdict |
| --- | --- |
| `hashlib` | It has no C function to call |
| OpenSSL, through the interpreter's library | Not built. Some Python builds link it statically |
| A hash written in Numba | Not built. A library should do that |
| **libsodium's BLAKE2b, at the address that PyNaCl gives** | Chosen |

Measured on real processes with `benchmarks.cell_load --band-count 3 --duration 70`: 198 satellites in the 100 × 100 contact plan, three launchers on loopback, and
79 sessions. Both versions ran at once on 16 cores, once, and no token was wrong. The second also has [the new route search](route-search.md), and the two were not separated.

| Version | Satellites' CPU per token | Tokens/s | ITL p50 / p99 | Refusals | p99 lateness |
| --- | --- | --- | --- | --- | --- |
| Before | 48.9 ms | 84.5 | 479 / 998 ms | 31 | 196 ms |
| After | 37.1 ms | 85.2 | 475 / 889 ms | 19 | 214 ms |

Both were host-limited, and 37 ms is above the 33 that 50 hosts allow. [Later runs](relay-slack.md#one-cell-of-lumara-10x) on quieter cores needed 21 to 22. **The whole cell of 17 bands has no result.** Its one run was not ready after 290 s, and
its logs were lost. A second start with the same settings was ready after 51 s.

The cause is not proven, but the benchmark had a defect that gives exactly this. It watched only its first launcher, which waits for ever for a missing host, so the exit of any other, as for a port in use,
hung it for ten minutes without a message. c3a420b reports that exit with its log. In six starts of 17 launchers with 4 planes, five were ready in 39 to 63 s. In the sixth, two hosts were still unreachable after
25 s, when my own timeout ended it, and their logs were lost in the same way. Twelve starts of 4 launchers, and those of [37 and 74 machines](scaling.md#lumara-4x-with-cells-on-real-machines), had no failure.

**Wrong guesses.** That each satellite compiles something when Numba's cache is empty: none does, but the benchmark first compiles for 110 to 140 s, which its time to `ready` omits. And that a station
near the pole sees only the satellites outside the cell: each has a live link throughout the first 500 s.
