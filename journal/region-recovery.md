# Recovery from a lost region or host

## The problem

With [replicas](kv-replicas.md), 75 to 98% of two lost bands' streams had a token within 10 s, and output fell to 59 to 79.5%. The targets are 95% within 10 s, all within 30 s, and 80% in every 20 s.
We believed that the loss saturates the host, and that lateness then disables the failover. **That guess was wrong for the first run that had timelines:** no station was ever congested in it.

## What that run showed

`lumara`, 400 sessions, seed 35, on **real processes** at `time_scale` 2 on 16 cores. The ramp took 85 s, and the loss was at 135 s.

1. Routes avoided only the region's silent edge. A link that is down is not silent, so about three edge satellites looked like ways through, and single relays dropped over 1,000 packets.
2. Requests to replicas and token reports were among those. Fourteen streams **outside** the region waited over 10 s, and some recomputed rows that had never been lost.
3. Those rebuilds took the pipelines: 6 first tokens in 16 s, instead of about 50. Most of the lost output was streams that did not start.
4. The launcher killed the 132 processes one at a time. The edge was complete only after about 6 s, and each step of it was another flood.
5. The move limit cleared 1.2 streams a second, so shared boards cost 10% of the output for 30 s.

The satellites' CPU rose from 12 to 21 cores (per emulated second) for 4 s. Relayed packets and copied rows tripled, and the share of lent prefill operations fell from 95% to 8%.

## Changes

| Change | Evidence of its own gain |
| --- | --- |
| The notice names the interior too, and a packet for an avoided satellite needs no search | Only together with the next three, below |
| The nodes of one fault stop together. That is the fault as the simulator always had it, and no gain of the service | |
| Streams leave replicas at three times the move limit | Shared boards cost output for 12 s instead of over 50 |
| A congested station restarts a stream whose rows are reported as lost | A directed test: a gap under 3 s instead of an error (**simulated**) |
| They prefer near slots | A third of `lumara`: 6 and 1 streams were still on replicas after 4 and 6 s, instead of 8 and 3 (**simulated**) |
| A lost layer ends only its own stops' loans | A directed test: later stops are lent instead of none (**simulated**) |
| A resume reads the lost station's tokens from the lane's log, and closes its run | A pause of the busiest host loses 36% of the streams for 5 s, which is 9% of a window of 20 s (**calculated**) |
| A lost report is read from that log | Before, 51 of 97 restarts were of lanes outside the region (**real processes**). Afterwards only directed tests |
| A client tries other hosts' stations first | Two stations of one paused host cost 1 of 11 clients a second 5 s (**calculated**) |
| A known interior stays lost until its satellites report, and a gap of one satellite in the edge does not hide it | With 25% of link reports dropped, the avoided satellites fell from 132 to 89 at a snapshot, and now to 130 (**simulated**). The gap rule found the region no sooner there |

## Results

**Real processes** as above, one run each, with every token verified. The host runs are from one run of `benchmarks.lost_host` with seed 36, a pause at 112 s and the kill at 186 s.

| Loss | Commit | Streams | Within 10 / 30 s | Longest gap of any stream | Lowest output | Lateness p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Two bands | 2c71000 | 47 | 91.5 / 97.9% | 65 s, with 38 errors and 46 refusals | 72% | 7.9 ms |
| Two bands | 3798f2a, with the first four changes | 47 | **100 / 100%** | 5.1 s, with none | **86%** | 3.0 ms |
| One of eight launchers paused for 60 s | 3405bee, without the eighth and the last | 138 | **100 / 100%** | p99 8.2 s | **82%** until the kill | 6 to 151 ms |
| Then killed and replaced | The same | 17 | 76.5 / 88.2% | Over 30 s, with 136 errors in the whole run | 54% | 50 to 220 ms |

The seed of the second row is the one that we studied. The report gives the pause 48%, because its windows included the kill. They now end at the next fault.

**The kill misses every target.** Eight launchers with etcd took 13 of the 16 cores, and the hypervisor took up to 11 in some intervals. Relays on the edge dropped 1,000 packets a second for 15 s, so the interior was
evidently not avoided. Two stations were dead and two more had no link, and a link report tries one station per second. The last change above followed from that, and has no run on real processes.

### New seeds, on a quiet machine

`lost-region` for 235 s at `time_scale` 1 on 32 cores, with the seeds 61 to 63 at 0, 1,000 and 2,000 s of the orbit. The two commits ran alternately, on **real processes**, with no wrong token.
b7c9b9c lacks the eighth and the last change, and also has the [relays' slack](relay-slack.md) and the [shorter pass](deferred-units.md).

| | 2c71000 | b7c9b9c |
| --- | --- | --- |
| Streams of the two bands | 47, 46, 42 | 45, 46, 43 |
| With a token within 10 s | 49, 80, 67% | **100% in each** |
| Within 30 s | 60, 91, 98% | 100% in each |
| Longest gap of any stream | 75, 60, 53 s | 8.5, 4.7, 5.4 s |
| Lowest output in 20 s | 40, 55, 69% | **84, 87, 85%** |
| Connections that ended with an error | 638, 100, 67 | 3, 0, 0 |
| Refusals before the stream | 288, 128, 57 | 83, 2, 0 |
| First token p50 / p99, s | 5.1 / 77, 6.6 / 52, 6.4 / 59 | 6.6 / 51, 5.2 / 39, 4.7 / 50 |
| p99 lateness, ms | 277, 72, 28 | 66, 4.3, 6.6 |
| Steal, cores | 1.0, 0.3, 0.4 | 3.3, 0.0, 0.0 |

The earlier run of 2c71000's design with 98% was therefore luck. Prompts still wait long after the loss, because the fleet has an eighth fewer boards for the same sessions.

### A lost host, on a machine of its own

`benchmarks.lost_host` with 400 sessions on 32 cores, on **real processes**, one run each. No token was wrong. The output's windows end at the next fault.

| Commit, seed | `time_scale` | Cores used, and stolen | Lateness p99 | Paused: streams, within 10 / 30 s, lowest output | Killed and replaced |
| --- | --- | --- | --- | --- | --- |
| a255b77a, 93 | 1 | 22.7, 6.3 | 428 ms | 23, 17 / 61%, 46% | 22, 64 / 100%, 63% |
| 43c570d3, 97 | 1.5 | 17.5, 1.7 | 2.6 ms | 131, **100 / 100%, 81%** | 65, **100 / 100%, 88%** |

The first run had [collapsed](bugs/slow-region-recovery.md) before its first fault, and averaged 160 tokens/s. Eight launchers with etcd need 45 ms of CPU per token, which is 27 cores at `time_scale` 1.
The second met every limit, at 579 tokens/s. It had 22 refusals and 14 `generation_stalled`, and the longest gap of any stream was 13.4 s.

## What failed

- A congested station first failed over only in one of two tests. The scheduler had already named new holders beside the lost ones, so no ring looked lost. Only holders that have the rows count now.
- With no traffic to a lost lane, nobody reports it. A congested station's request for the log is that traffic.
- Waiting for a lost report after any new silence took a gap from under 2 s to 2.9 s when one member of each ring was killed. A lane with a lost holder restarts at once.
- At first, one report from inside the known interior released all of it. A live satellite that two link failures had cut off beside the edge did that in the first simulation. A report now releases only its sender.
- The full fleet at 400 sessions takes 57 ms per token in the simulator, twice the real processes' CPU. With 110 sessions it shows the routing in three minutes.

## Left to do

- After a timeout, a report of a silence now goes to three stations. It so passes three lost ones in 1 s instead of 3 (**calculated**), and has only a directed test.
- A resume whose replica is intact waits behind rebuilds in the recovery limit, and was refused for that on the saturated host. Hosts that are on time need no change: with 8 planes, 70 sessions, and one of eight hosts
  and the busiest station killed, the longest gap was 3.9 s with a limit of 4, and 3.4 s without any (**simulated**, one seed).
- Pipelines still span the gap, and relayed packets stay 60% higher after the loss.
- A stream has no replica during its prefill and its first copy.
