# Which station runs a scheduler when the terrestrial network half works

**Problem.** The first candidate kept its role while its heartbeats arrived, [even if it heard nobody](bugs/scheduler-cannot-receive.md). In a partial partition, two schedulers placed lanes on the same boards.

| Option | One-way loss | A cut between two of three hosts | Cost |
| --- | --- | --- | --- |
| Resign without a majority of replies, as in Raft | Solved, unless the deaf host has half of the stations | Two schedulers remain | None |
| Relay messages through a third station | Needs the resignation too | Solved, also for claims and usage | A routing layer on the ground |
| All stations exchange what they hear | Solved | Solved | About 20,000 messages per second with 48 stations (calculated) |
| **Probe only while a scheduler misses a station** | Solved | Solved if some station reaches both sides | 44 messages per second on `lumara` (calculated) |

Only the last was built.

**Design.** A scheduler probes every station with each heartbeat. It sends nothing to one that has missed six probes, so that one finds another scheduler. Its heartbeats say how many it misses.
While that is above 0 the standbys probe too, and one that misses fewer takes over.

The two counts differ on purpose. The scheduler counts a station as missing after 3 s of silence, and a standby counts it as reached after 3 s of replies. With one count, every restart of a station would make some standby look better for half a second.
Probes are counted instead of seconds, so a paused scheduler misses nobody when it continues.

**A wrong guess.** At first a standby stopped probing as soon as its leader missed nobody. A new scheduler misses nobody for its first 3 s, so with one direction lost the best candidate yielded, forgot its counts, and had not returned after 9 s (simulated). Probes now outlast their need by 6 s.

**Result, simulated.** In seven partitions of three stations, every request from 4 s after the fault on is admitted. After 10 s there is one scheduler wherever a station reaches all others.

**What remains.** Stations that are cut from each other still share neither usage nor cached prefixes. If no station reaches all others, two schedulers run, which costs time.
