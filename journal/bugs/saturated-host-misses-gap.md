# Open: a saturated host broke the 10 s promise

**Found by** the checker of `bench`, in [a run of `chat`](../relay-slack.md#the-slack) on 16 cores at `time_scale` 2. The host was saturated for 14 s, and four connections got neither a token nor an error in time.

**The cause is not established.** The run's history was not kept. The code allows two, and neither was reproduced:

- A station checks its connections' deadlines in a timer, which runs once per batch of events, and a batch has up to 4,096 datagrams. The promise leaves 2 s for that.
  Even with the satellites' higher niceness, a station among 66 runnable ones per core gets only 18% of it (calculated).
- The clients ran on the same cores, and their own lateness counts as the station's.

The bundled clients leave such a station after 9.8 s and resume at another, so no token is lost.

**Test.** None. The simulator's stations take no time, and a paused one is a documented limit of the promise. The next such run should keep its history, and compare the clients' lateness with the station's.
