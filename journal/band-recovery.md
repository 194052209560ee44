# Recovery after holders are lost

Two directed tests failed: a short context took 7.8 s to rebuild, and after the loss of a plane two streams never left the copy phase.
All figures are **simulated**, one run each, unless they say otherwise.

## Knowing what is lost

| Cause | Change | Result, on the 4-layer model |
| --- | --- | --- |
| A placement named only the lost ones among a stream's ready holders. After a restart there are none, so the copy waited 3 s for dead satellites | The scheduler sends every station all lost satellites. A ring without a live holder is rebuilt at once | Together with the next three rows, a gap of 3.4 s instead of 7.8 |
| A copy from the dead source was still pending after the rebuild, and blocked the one from the workers for 2 s | The end of the rebuild supersedes it | |
| A member preferred the old lane's holders, which the lost plane had cut off, to the workers | Only the present lane's holders and the source count | |
| The link layer finds a silent neighbor only by sending to it, so a lane walked along a dead plane for 1.7 s | A satellite that finds one floods a probe for five hops | The lane leaves after 0.6 to 0.9 s |
| Dead polar satellites have only dead neighbors | Whatever no station reaches is lost | Two of four streams lose 1.3 s instead of 3.1 |

Rebuilding at once would give up rows that return after a pause, so the lane tries one copy while the workers run.

I first took the polar case for a lost report, and repeated reports after 0.4 s. That changed nothing. A dead polar satellite under a
station still counts as reachable, and costs its streams the 1.7 s timeout of a request.

A lost plane parts the shell, and a station's links pass from one part to the other. Relaying through another station would
break the rule that tokens come down where they are served. So a seat that the station will lose within 20 s is avoided.

## Two members killed at once

33 planes of 6 satellites at 1,200 km, with 30 streams and two members of a random lane killed every 2 s, 43 times. Its links within a
plane take 25 ms instead of 4.5, so detours cost far more than on `lumara`. The rows accumulate, and a change also changes who is killed later.

| Version | Gaps over 2 s | Their sum, s | Longest, s | Streams ended |
| --- | --- | --- | --- | --- |
| A group that is lost as a whole restarts at once | 34 | 163 | 9.5 | 2 |
| A copy's window covers its round trip, and a restart cancels a move while the lane works | 39 | 146 | 9.3 | 1 |
| Members that copy from an earlier lane pass the rows on, instead of each using the long route | 31 | 118 | 9.3 | 2 |
| A lost lane's streams prefer near seats | 30 | 117 | 7.2 | 0 |

**The goal of no gap over 2 s is missed.** With one mirror on each side, the loss of both members leaves no pair that has the rows, and 500 positions
take 1 s on a link (calculated). Such a lane moves, although a mirror and its outer neighbor would be nearer. A pass that is lost
while each of its groups keeps a member waits 1.7 s for the station's timeout.

## Every holder killed

On the same shell, with one stream's holders killed every 12 s, contexts of 44 and 47 positions had their next token after 9 to 10 s, and those
of 108 to 188 after 18 to 30 s. **The goal of 20 s is missed.** The connection ends after 8 s, and the resume at another station starts the prefill again.

Not built: ending the connection as soon as the scheduler predicts a late rebuild, which gives up rows that return, and handing
the running job to the next station, which would save those 7 s.

## Dead satellites

Packets were routed through the satellites that are dead from the start, and turned back by their neighbors. Routes now omit them. On the
same shell, with 75 `chat` sessions for 115 s, 5% of dead satellites then gave a p99 ITL of 677 ms against 662, and no stream ended.
Admission refused 20 requests against 7, because that shell is at its capacity. The run without dead satellites is from an earlier commit.

## Mass resumes

After a restart of 80 satellites, 6 of 19 resumes had no token within 60 s (**real processes**, on a busy host). Their 2,855 positions need 33 s
of the whole fleet (calculated). The timetable gave each resume's seat its boards from the predicted end of its prefill, so the workers crowded onto the rest.

| Those 19 prompts at once | The last first token, s |
| --- | --- |
| Before | 75 |
| Shortest first among resumes | 83 |
| Smaller chunks | 78 |
| Workers replaced at 1.2 times the speed | 79 |
| **A resume's seat counts only once it decodes** | 56, and 63 if the streams go on decoding |
| That, with shortest first | 63 |
| That, with chunks of half the size, which doubles the frames | 50 |

The audit then passed twice (**real processes**), with 11 and 17 unfinished streams. The margin for 19 is small. New prompts keep their seats in the timetable, because
leaving them out was not measured.
