# The admin API at 10,000 satellites

## Problem

`/status` was 9 MB and `/metrics` had 61,000 series. The launcher made both on the event loop that also answers the other hosts' polls, and the dashboard made a whole status every second.

## Options

| Option | Outcome |
| --- | --- |
| Summaries by default | No. Programs read `nodes`, `links` and the series of each satellite |
| One label value that stands for all satellites | No. The sum of counters falls when one satellite restarts, which `rate` takes for a reset |
| **`summary=true`, which the dashboard and the documented scrape use** | Chosen. The launcher keeps the fleet's counters through restarts |

CPU time by direct calls, with the reports of an idle cluster. Medians of 11, on a busy host:

| Body | Before | Now | Summary |
| --- | --- | --- | --- |
| `/status` | 133 ms, 9.0 MB | 86 ms | 24 ms, 129 kB |
| The dashboard's state | 118 ms, 542 kB | | 37 ms, 542 kB |
| `/metrics` | 483 ms, 60,714 series | 424 ms, in a thread | 33 ms, 720 series |

The full forms gained only from drawing the link failures once per snapshot. A loaded cluster's summary is larger, because it lists the lanes and streams.

## 50 launchers

`benchmarks.launcher_scale` ran once to its end with this code, on 16 cores where a launcher waited ten times as long for a core as it ran. So its wall times say little.
All 50 were ready after 109 s, and an idle one used 0.09 cores. The first spent 454 ms of CPU on `/status` and 35 on its summary, 997 and 141 on `/metrics`, and 250 on the dashboard.
Two such clusters at once on 16 otherwise free cores were not ready after 150 s. That was not investigated.

A launcher sums the lateness histograms of all 10,000 nodes, and not only its own, for each report. That is 8% of its samples, and is not changed.
