# Answers for operators and architects

An operator could not tell why one request was slow, and an architect could not tell a better board from a better seed.
The constraint was to add no work per token.

## Where a timeline lives

Only the last option was built. The others were rejected on paper.

| Option | Problem |
| --- | --- |
| In the store, with the tokens | More bytes in the transaction that a token waits for, and a new stored format. Unreadable when the store is the cause |
| In the node's status | Encoded twice a second and sent to every host, whether or not anybody asks |
| In the station's heap, behind an HTTP route | Lost with the station, which is the failover that one wants explained. Another route on the public port |
| A ring buffer in the launcher's shared memory | Lost with the host, and covers only recent streams |

Events are recorded where the station already changes phase or route. A token pays one comparison of the phase. The station cannot see
a slide, because a token's report has no route; adding one would cost bytes per token, so it is left out.

## Metrics

The admin API derives them from the status at each scrape. Counters have one series per node: a sum over nodes falls when one restarts,
which Prometheus would read as a reset of the whole sum. Starting the stations' event counters at 0 in their status broke five tests that
check for a key's absence, so the collector supplies the zeros.

## Comparing

Ranges alone do not answer the question, because the seed changes the workload more than most settings change the system. All variants
therefore run the same seeds, and `compare` gives the paired t interval of the differences. It uses the simulator only: runs on real
processes cannot share a host.

Simulated, `small` with `smoke` on three seeds: p99 ITL is 190 to 264 ms at 50 GFLOPS and 205 to 279 ms at 45. The ranges overlap almost fully,
and the paired difference is 15.0 ± 0.5 ms.

A trace's requests often exceed the context limit. Dropping them would lower the arrival rate, and cutting only the prompt would change the
ratio of prefill to decoding, so both lengths are scaled down and the report counts them.

## Clearing faults

Hosts gossip their fault records, so deleting a record is not enough: a host that was unreachable would bring it back. They also gossip the
ids of cleared faults. Clearing some of a fault's targets adds a record for the others first, so that those never run in between.
