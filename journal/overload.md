# Admission under overload

## Problem

Two different overloads ended badly.

- **Too many sessions for the boards.** In the `surge` workload on `lumara` (measured, eight hosts), the worst
  minute's p99 ITL doubled and admitted prompts waited for minutes.
- **Too much work for the host.** Faults on a host that was already near its CPU limit ended streams, their
  clients resumed, and each resume copied or recomputed its context. Output stayed at zero until the clients
  left. It happened in the [promise check](promise-check.md) at 300 sessions, and on `lumara-4x` with 192 cores.

## Board time for prompts

A lane had as many slots as stretched its token time by 15%, which is 9 on `lumara`. I had sized that by the
bottleneck stage and forgotten the prompts: 9 streams take 97% of the lane's board time (calculated). Prompts then
advanced only through the starvation rule, whose operations delay tokens by up to 112 ms each.

The fleet's slots are now also limited by a share of its board time. Simulated on `strip`, with 49 sessions that
become 196 from 130 to 250 s; the figures cover 160 to 250 s.

| Share for decoding | Tokens/s | p99 ITL | First token as a multiple of its allowance, p50 / max |
| --- | --- | --- | --- |
| 0.8 | 68.3 | 778 ms | 1.8 / 3.3 |
| 0.7 | 62.4 | 743 ms | 1.3 / 2.9 |

I chose 0.75, because 0.7 leaves `chat` only about 5% of spare slots (calculated).

## A signal of host delay

| Option | Verdict |
| --- | --- |
| Longer timeouts, and a lower priority for satellites | Tried first. Errors arrive in time, but the load stays |
| A session limit from the core count | Not built. The cost per token differs by a factor of 4 between scenarios, and faults change it |
| The ratio of measured to forecast token time | Not built. Events are timed from their deadlines, so tokens slow down only once the collapse has begun |
| The launcher's CPU figure | Not built. It would put the launcher on the path of admission |
| **Each satellite's event lateness, carried in its reports** | Chosen. It needs no message of its own and rises first |

A station admits nothing while most of its reports are late. A majority is required so that one slow host of eight
does not close the whole service. Afterwards the limit starts from the generations that survived and grows by 0.5
per second, or by 2% if that is more. Three generations per station are always allowed, so a host that is slow but
steady still serves.

## The window alone was not enough

Measured: `lumara` with `chat`, confined to 13 cores, which is about two thirds of what it needs.

| Version | Tokens/s after 100 s | Relayed packets/s | Remark |
| --- | --- | --- | --- |
| The window, with a threshold of 25 ms | 47 | 150,000 to 185,000 | Collapsed, and stayed so with admission closed |
| A threshold of 12 ms; a late satellite copies one chunk at a time; a congested station starts no move and ends streams that have lost their lane | 322 | 15,000 to 24,000 | About 260 streams ran steadily, and the rest were refused |

I had assumed that closing admission would drain the overload. The counters showed otherwise: after a timeout each
stream moved to another lane, whose 16 members each kept 12 chunks in flight over 10 or more hops. That is 85,000
rows per second of copies, which caused the next timeouts. The threshold of 25 ms was also too late, because a
saturated host merges events and so shows little lateness at first. The three changes
were not measured separately.

## A storm without clients

On eight hosts, one slow host was still at 100% CPU 16 minutes after the last client had left (measured,
`lumara-small-memory`): 84,000 frames per second, of which 36,000 were retransmissions, and 26,000 reroutes. The other
hosts were not late, so no window had closed either. A neighbor that only looks silent has received the packet, so
each reroute makes a copy, and each copy had the rest of 146 hops in which to be copied again. The satellites'
reports, four a minute each, were enough to feed that. The timeouts of [host-cost.md](host-cost.md) did not help,
since they learn only from acknowledgements that arrive.

A reroute from a silent neighbor now costs a quarter of the hop limit, and a late node extends its timeouts by four
times its own lateness.

Afterwards the same run on the same hosts had no refusal, and the slow host was 89% idle after a later run.

## Still open

- The window cannot tell its own load from another program's. With two more clusters starting on the same host, and
  tests running, `lumara-fast` refused 421 connections in 80 s.
- After the loss of a whole host, contexts are recomputed at once although their rows return with the host 25 s
  later. That holds output a quarter below normal for minutes.
- A surge on one real host is worse than the simulated one above (`docs/performance.md`). The host saturates, with
  about 270 refusals per second to serve as well. I did not find out why it stays slow afterwards.
