# Several processes per station

At 1,350 tokens/s, the busiest station of `lumara-10x` took [a whole core](station-scale.md#result), with a p99 gap of up to 778 ms against the mock's 500. Its profile was flat.
The limits are half a core for every process, and 550 ms. A station that led a cell also ran the scheduler's passes between its tokens.

## Options

Only the last was built, in 16d19d6. The costs of the others are calculated.

| Option | Consequence |
| --- | --- |
| Split by function: HTTP and the store in workers, all generations in one process | That process keeps about 40% of the work, so it is at the limit already. Every call of a generation becomes a message |
| A fixed number of workers that share the port with `SO_REUSEPORT` | The operator cannot know the busiest station, so all 48 need five. 240 processes then take every broadcast, answer nine schedulers and poll the store: 0.05 cores each, and five times the schedulers' heartbeats. The kernel also gives the relaying process an equal share |
| **Workers as nodes, started by the load** | Under Zipf, five to seven stations run about 12 workers in all. An idle one blocks in `poll` before it creates its node |

A worker is a station to every other process. Claims, following, key counts, preemption, requirements and delegation therefore needed no new mechanism, and the simulator runs workers unchanged.

## Decisions

| Part | Choice | Why |
| --- | --- | --- |
| Sockets | The main process accepts, and passes descriptors | It can fill few workers, and spare itself. An overloaded or unneeded process answers with `Connection: close`, or a client's pool would keep it loaded |
| A worker's liveness | Its queue is read within 1 s | One rule covers a crash, a pause and a kill while idle. The main process takes the queued sockets back |
| A worker's start | Sockets wait for at least 0.75 s | Until then it has heard no key counts or offers. Only a burst waits, because the others take 25% more meanwhile |
| Broadcasts | The main process announces its workers, and peers send to each | Forwarding would load the one process that cannot be divided |
| Health | Workers copy the main process's result | A search asks up to 1,600 satellites, and their replies have no run id. Each would go to every worker |
| `/metrics` | Every process publishes to shared memory, and a scrape adds up only published values | Its own live value beside the others' older ones would make a counter fall between two scrapes |
| `max_streams` | A lock in the main process | Counts travel twice a second. Between stations that is accepted, but one station was exact. With the lock, 12 simultaneous requests for a limit of 2 gave 2 replies and 10 refusals |
| Schedulers | One process per station, with the earlier ranking | Standbys are on other hosts as before, and a station's loss is unchanged. A standby takes 0.004 cores with one cell |
| The main process crashes | The supervisor ends the others | They have no link and no port without it |
| One cell | One process, as before | In two runs of the main job, the scheduler's station had a p99 gap of 558 and 574 ms, and the others 550 to 561 and 561 to 572 |
| Fixed lanes | One process | Their chooser divides capacity by the number of stations, and their prober needs replies without a run id |

## Store requests

A request to etcd costs its process about 3 ms, and was 55% of a worker's CPU. The [groups](store-throughput.md#groups) began at 250 transactions/s, which is about one worker's load, so every worker sent a request for nearly every token.

- Multiplying a worker's rate by its station's process count (f36261f) fixed only the highest load. Between 100 and 900 tokens/s, processes still took 0.5 to 0.8 cores.
- Where stations have workers, groups now begin at 50 transactions/s (0b719b8). A process sends at most 60 requests/s (calculated), and a gap grows by at most 25 ms.

Wrong guess: that larger groups would cost latency. One process of `lumara-4x` at 287 tokens/s, measured alternately three times each on shared cores:

| Groups begin at | The station (cores) | etcd (cores) | p99 gap (ms) |
| --- | --- | --- | --- |
| 250 transactions/s | 0.75, 0.80, 0.74 | 0.86, 0.93, 0.80 | 560, 548, 535 |
| 50 | 0.38, 0.39, 0.39 | 0.39, 0.41, 0.41 | 512, 514, 523 |

## Results

Measured on real processes with `benchmarks.station_load`, mock satellites and etcd on tmpfs, on 16 cores of their own beside 16 busy ones. Each row is one run, in windows of 10 s. No request was refused with workers. af8575e is before the larger groups.

| Load | Commit | Tokens/s | Main process (cores) | Worker | Scheduler | p99 gap (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| The busiest station of `lumara-10x`, one process | 690cdf8 | 1,325 to 1,372 | 0.97 to 1.0 | | 0.8, for eight cells | 679 to 778 |
| The same with workers | af8575e | 1,314 to 1,406 | 0.39 to 0.49 | 0.34 to 0.39 | 0.14 to 0.17 | 522 to 527 |
| Its ramp, 12 new sessions a second | af8575e | 49 to 1,273 | 0.45 to 0.81 | Up to 0.59 | Up to 0.18 | 522 to 683 |
| All stations of `lumara-4x`, 1,600 sessions | af8575e | 2,604 to 2,743 | 0.50 to 0.57 | 0.44 to 0.46 | 0.25 to 0.28 | 528 to 530 |
| Its ramp, 32 new sessions a second | af8575e | 140 to 2,403 | 0.53 to 0.77 | Up to 0.56 | Up to 0.38 | 512 to 622 |
| The busiest station of `lumara-10x` | 0b719b8 | 1,334 to 1,405 | 0.49 to 0.53 | 0.37 to 0.38 | 0.16 to 0.17 | 524 |
| Its ramp | 0b719b8 | 50 to 1,274 | 0.47 to 0.61 | Up to 0.62 | Up to 0.18 | 519 to 633 |
| All stations of `lumara-4x` | 0b719b8 | 2,497 to 2,743 | 0.46 to 0.48 | 0.38 to 0.42 | 0.29 | 529 to 531 |
| Its ramp | 0b719b8 | 140 to 2,403 | 0.45 to 0.51 | Up to 0.52 | Up to 0.41 | 523 to 633 |

- **The main process of the busiest station is at the limit, and exceeded it in one window of seven.** One profile had `lumara-4x`, 1,300 tokens/s, the embedded store and a third of real time, on overloaded cores.
  15 s after the ramp, the streams that it had taken before its workers started were still about a third of its CPU, and sending datagrams 14%.
  That run handled three tokens per wake-up, so it understates the wake-ups, and nothing was changed on its basis. A least interval between wake-ups, with one datagram per worker, is the next lead.
- In a ramp, the newest worker takes every new stream until it has caught up, which probably explains its peaks.
- The station as a whole takes 2.3 cores instead of 1.0. A saturated process handles many events per wake-up, and these do not.
- In the `lumara-10x` rows, the schedulers have only this station's 690 streams, and 38 stations send no broadcasts.
- The relay limits a station to about twice this load (calculated). Hence the default of at most 8 workers.

## CPU per token and per stream

Apart from the store, no change was worth its risk. With the main job's load and the embedded store, a sampling profile of 11 stations has:

| Part | Share |
| --- | --- |
| The event loop and its wake-ups, outside any callback | 17% |
| The store's client, of which half is the witness's sync | 13% |
| `_advance_phase`, for starting streams and new placements | 10% |
| A token before its save, after it, and its HTTP write | 6 to 7% each |

A faster event loop, and a sync without a thread, are the next leads. Neither was tried.
