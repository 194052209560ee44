# A host that is short of CPU time

Figures are **simulated** unless labeled otherwise. The mechanisms have no valid run on real processes here.
The median and the launcher's part in this design were later [replaced](cpu-shortage.md).

## Problem

On 74 machines, [a few starved hosts halved the fleet's output](bugs/slow-host-collapse.md) for minutes. A dead host costs a fifth of it for 10 to 20 s.

## A simulated CPU

`tests/support/host_cpus.py` gives each host's satellites a share of a core, in turns of 0.3 ms. A compiled event costs 25 µs, and an interpreted one, a retransmission or a reroute 185 µs more.
Lateness, the clock's jump after 0.5 s and full inboxes follow the process driver. Stations, launchers, niceness and the cost of a long search are not modeled.

It reproduces the collapse. With 8 planes of `lumara`, 70 sessions and 8 hosts, one host got 40% of the CPU time that it had used. Over the next 35 s the fleet served 75 tokens/s,
against 104 with that host dead and 109 without a fault. Retransmissions rose from 4 to 4,500 per second.

A smaller shell showed three causes:

1. **A slow host never looks dead.** Its acknowledgements trickle in, and each late one lengthens the timeouts. At most 4 of its 20 satellites counted as lost, so lanes, pipelines and routes stayed on it.
2. **Retransmissions took 42 to 56% of its CPU time.** After the clock's jump, every frame is overdue while its acknowledgement waits in the queue.
3. **Leaving costs it more work.** Copies of rows and the workers' chains kept a drained host saturated.

I had expected searches of the whole shell and held packets to lead. Neither was among the largest costs, so both are unchanged. Held packets were already bounded. The model may underrate the searches of a larger shell.

## Options

Tokens in the 30 s after the fault, on 5 planes of 20 satellites with 24 sessions and 5 hosts. This is the seed that I studied. Without a fault it gave 1,035, and with the host dead 928.

| Option | The host has 40% | 80% | Verdict |
| --- | --- | --- | --- |
| Before | 651 | 716 | |
| A late node retransmits one frame per timeout | 691 | 816 | **Kept** |
| The scheduler drains the host, and routes avoid it if they can | 736 | 812 | |
| Both (270c6af7) | 725 | 904 | Removed in 9fd81cff. At 40% the host never caught up |
| Drained, and the host drops frames that are 0.2 s old | 803 | | Not kept. It gained only by making the host look silent |
| The scheduler counts the host as lost | 842 | | **Kept** |
| That and the retransmissions | 842 | 895 | **Chosen.** It needs no second kind of route, and no new recovery |

At first each satellite reported only itself, which gained nothing in 20 s on the larger shell. I infer that too few reports left the host. Each now names all of the host's satellites.

| Not built | Why |
| --- | --- |
| Each satellite judges its own lateness | It averages 20 events, and a frame from a late neighbor counts as its own late event. A host's median is safe from both |
| The launchers tell the stations | It would always arrive, but a satellite's state would reach the ground without a link |
| No higher niceness on a host with only satellites | They then [wait behind any other process](host-transport.md), which may have added to the collapse. Their launcher needs the precedence to notice it, and the model has no priorities |

## The design

- **The launcher** finds its host starved after three seconds with a median lateness over 48 ms (`runtime/host/starvation.py`). The satellites put that in their link reports.
- **The scheduler** counts them as lost, so streams fail over and routes avoid them. It adds a host only while that is late, most stations are not congested, and under half of the cell would be lost.
  If half of it is late, all return.
- **The return** is a trial, because an idle host is never late. It comes after 30 s, and that time doubles up to 480 s.

The first version added a host at any time of its hold. After an overload of all hosts, the last ones to end their hold would then have been lost although they were on time.

## Results on new seeds

Tokens in 30 s on the smaller shell. *Before* is the same code with these two mechanisms off.

| Starved hosts, and their CPU time | No fault | Dead | Before | Only retransmissions | Only lost | Both |
| --- | --- | --- | --- | --- | --- | --- |
| One of 5, 40% | 1,083 | 994 | 627 | 595 | 906 | **918** |
| One of 5, 80% | 1,083 | 994 | 571 | 798 | 956 | **972** |
| Two of 10, 60% | 992 | 750 | 541 | 508 | 657 | **662** |
| One of 10, 70% | 1,034 | 982 | 893 | 889 | 983 | **955** |
| All 5, 80% | | | 175 | | | 172 |

- **A starved host still costs 2 to 12% more than a dead one in the first 30 s.** It is found after about 4 s instead of 1.
- Over 135 s with one of 5 hosts at 60%, the trials came at 35 and 110 s and failed. The fleet served 4,419 tokens, and 4,343 with that host dead.
- The rule for retransmissions prevents a mild collapse, and not a severe one. Beside the other it gains no tokens, but without it the lost host was still saturated at the end of the first and third rows.
- With all hosts starved, none counted as lost, and nothing changed.
- On hosts that are on time, the cost is one median per launcher and second, and one read of shared memory per status (**calculated**).

A run of `benchmarks.lost_host --cpu-share` on **real processes** shared its cores with over 200 runnable ones. All four launchers found their hosts starved, three later ended that, and every token was right.
Five requests got neither a first token nor an error in time. It had the first version, and no baseline.

## Launchers that share one starved machine

Taking hosts out in turn would only add failovers there. Ten hosts shared one simulated CPU, and in none of these runs did a host count as starved at the scheduler, although all ten reported it. Tokens in 45 s:

| The CPU time, as a share of what they had used | Before | Only retransmissions | Both |
| --- | --- | --- | --- |
| 80% | 528 | 845 | 827 |
| 70%, another seed | 227 | 351 | 243 |
| 50% | 18 | 66 | 52 |
| 60% for 6 s and 300% for 5 s in turn, two seeds | 879, 732 | 860, 741 | 831, 750 |

**Such a fleet still collapses:** at 100% it served 1,461. The ignored reports take back part of what the retransmissions gain. Reports from only a few satellites of each host were not tried.

## Streams that stall together

One station had restarted 350 streams in 8 s. A station now has at most 8 restarts in progress for which a timeout is the only evidence. The other streams ask for their lanes' token logs.

| 20 streams, one directed test each | Restarts, before and now | Longest gap, before and now |
| --- | --- | --- |
| Nothing reaches the station for 3 s | 20, 11 | 4.0, 4.2 s |
| Every lane has lost its passes | 20, 20 | 1.3, 3.4 s |

So the limit costs 2 s when the passes really are lost. At first a waiting stream restarted as soon as it had room, before its log could arrive: 17 restarts, and two gaps of 6.9 s.

## What failed

The first rule for retransmissions postponed all frames whenever the timer fired. That delayed a late node's detection of silence, and `test_late_hosts_shed_a_stream_that_lost_its_lane` failed. The other frames now follow the oldest one's deadline.
