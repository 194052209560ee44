# Routes for KV rows

## The problem

At 54b208d the prefill backlog of `chat` on `lumara` grew without bound, and the first token's p99 was 91 s. Per-job logs showed why: after 150 s, four
in ten second turns found their cached prefix, waited 3 s for it, and then computed it again. That doubled the positions per second.

## Wrong guesses

- **Plans sent directly.** The first run with the symptom also sent each worker its plan directly instead of through a chain, and had 267 refusals at 2.6 cores of steal.
  The symptom remained without that change, which was never measured alone and is not on main.
- **The new refusal of missing rows.** A refusal takes one round trip, and these copies failed after exactly three timeouts.
- **A stuck queue in the compiled loop,** which had just taken over the bulk queues. I logged each full queue's sequence numbers: the links were sending 150 to 230 packets per second.

## The cause

The links were congested. A stream's rows are about 100 MB, or 0.8 s of a link, and they cross up to 25 planes. The routes of least delay cross the planes at the
highest latitude on their way, over the short links on which the scheduler also prefers to put pairs. A pair's link has room for one bulk frame per step, a third of its rate. A full queue then took
1.8 s, longer than a copy's timeout of 1 s, and each timeout requested the whole window again. Chunks of 304 KiB instead of 480 had taken away the margin.

## Options

Real processes, `chat` for 220 s at start time 0, single runs with logging in the stations:

| Step | ITL p50 / p99 | First token p50 / p99 | On time | Tokens/s | CPU per token | Jobs that repeated a prompt |
| --- | --- | --- | --- | --- | --- | --- |
| 54b208d | 522 / 585 ms | 9.6 / 91 s | 96.7% | 533 | 35.5 ms | 60 |
| Bulk routes by hop count, with ties broken per source; a window of 1 after a timeout | 521 / 565 ms | 7.6 / 45 s | 99.7% | 555 | 29.0 ms | 16 |
| A one-row probe after a timeout; bulk frames before a later reservation; every failed link reported | 518 / 562 ms | 6.9 / 46 s | 100% | 564 | 30.7 ms | 4 |

The changes within a row were not measured separately. Queues still overflow near a prefix's holders, 1,974 packets in the last run, because 32 workers each open
a full window at once. The probe makes that cost a second instead of the prefix.

**Bulk frames behind a reservation.** The gap that lets small frames overtake had made every bulk frame a reservation, and a link keeps only one. A bulk frame therefore
went behind a share that was reserved for later, and blocked the link until then. On slow boards that was 0.3 s, and a fixed lane's member took its partner for absent.

**Unreported partitions.** In the second run, at least four of seven prefill restarts and its one error involved workers near satellites 6-4 and 6-5, where packets found no route
for one snapshot. The scheduler did not count them as lost, because only ring links and the links of polar satellites were reported. Both ends now report every failed link.

**Timeouts under loss.** The link layer took the wait for a lost frame for a slow host, so each loss lengthened the next timeout, up to a second at 5% loss. Counting
the wait only from the last timely acknowledgement fixed that, but three losses in a row then made a neighbor silent and duplicated packets. Now only the frames
that an acknowledgement has skipped use the short timeout.
