# A shortage of CPU time

## The question for a machine of its own

Does `lumara` under `chat` keep its promises, and serve in proportion, when 14 cores become 4, 3 or 2 for a minute, if streams pause between passes?
A smaller shell cannot answer it: twelve stations cost as much there, so that 10 planes were congested on 3 cores before any shortage. One machine of 24 cores is the smallest that runs the main job with its client.

## The question for several machines

Does `lumara` on 16 satellites' hosts keep 85% of its output when one has a fiftieth, a fifth or the whole of one core, and when one beside the busiest station is lost?
Launchers on one machine share its cores, so that the starved one is never the only late one. The smallest cluster has one machine of 3 cores for each band, and one for the ground nodes.

## The design

A station that hears of lateness through saturated relays hears of it too late, and so does a starved launcher. Everything therefore follows one local measure, which the supervisor takes ten times a second:
the number of satellites whose wake time has passed by 6 ms (`runtime/launcher/cpu_monitor.py`).

| Follows from it | How |
| --- | --- |
| The pause between two passes | An integral controller holds the count at a tenth of the satellites. The token's report names the pause, and the first share of the next pass ends the other members' |
| Timeouts of frames, shares, copies, link reports and health checks | They grow by twice the 90th percentile of the wait, for each hop |
| Prefill, replica writes and the stations' periodic work | They slow down with the pause, or stop |
| Admission | A median pause over 0.2 s admits only resumes |
| Priorities | Stations are raised during a pause. Satellites are lowered for 5 s if a station still waits 0.5 s |
| Starvation | The count stays near its target for 3 s |

| Not built | Why |
| --- | --- |
| An interval that the station puts in the route | It needs a round trip through the saturated relays |
| Each satellite's own lateness | Late neighbors raise it, the clock's jump hides it, and beside other programs a single stream would pause for nothing |
| A session of its own for each station | The kernel's automatic groups do not apply inside a container |
| A judgement by the neighbors | A host with a fiftieth of a core was already lost by its silence, and one with a fifth reported itself, both within 5 to 15 s (simulated) |

## Results

**Real processes,** `lumara` under `chat` with fewer cores for 60 s, one run each. Machine A had 24 cores and 2 to 6 cores of steal, so that every version, the released one too, was congested at times before the shortage.
Machine B was 20 cores of a shared one. The main job used 12 to 14 cores on A, and 15 to 18 on B. No token was wrong.

| Version | Machine | Cores | Tokens/s in the shortage | Streams with a gap over 30 s | The 10 s promise |
| --- | --- | --- | --- | --- | --- |
| 7519c25f | A | 3 | 3 to 12 | 229 | Violated |
| Pauses, and timeouts at most 0.5 s longer | Another with 50% of steal | 3 | About 0 | Not recorded | Not recorded |
| Timeouts follow the measured wait | A | 3 | 88, with no error and a longest gap of 5.4 s | 0 | Holds |
| The same, with a slower increase of the pause | A | 2 | Falls to 1 | 280 | Violated: at niceness -15, stations still waited 3 s |
| Niceness -20, and lowered satellites | A | 2 | Falls to 0 | 310 | Holds |
| The same | A | 3 | 64 | 0 | Holds |
| The same | A | 4 | 69, rising to 160 | 0 | Holds |
| The same | B | 3 | Falls to 0 | 317 | Violated |
| Copies, chunks and the stations' periodic work also follow the shortage | B | 3 | Falls to 1 | 266 | Holds |

- **Pauses alone did nothing.** A pass needs 64 exchanges, so any other traffic that keeps the wait near 0.5 s stops every token. False silences duplicated packets, and 500,000 per second were still relayed when the cores returned.
- **Precedence let the stations starve the satellites.** On B they took 1.5 to 2.3 of the 3 cores. I infer that their own lateness had been what slowed the scheduler and the checks of stalled streams. With both following the pause they took 1.0 to 1.4, which [is still too much](bugs/severe-cpu-shortage.md).
- **The first controller oscillated** between 1.5 and 4 s, because each snapshot's burst added 1.5 s. The increase now slows with the pause.
- **A stopped satellite looked like a waiting one,** which an independent tester found: SIGSTOP of a plane delayed a failover by 10 s. The supervisor now learns of stops from `waitid`.

**Cost.** Without a shortage, the supervisor reads the wake times, and a satellite reads two numbers per interpreted event. On 17 machines, the main job gave 594 to 626 tokens/s before the first fault, with no refusal.
The two versions were not timed alternately on a quiet machine. In a shortage, new prompts are refused, and a satellite that really fails is found later.

[Starved hosts](bugs/starved-host-not-detected.md) and [saturated relays](bugs/lost-host-storm.md) have the runs on several machines.
