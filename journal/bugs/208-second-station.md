# Bug 208: a second station sent saved tokens late

**Found by** the independent check of client histories, with no fault. A client resumed at another station while its first connection was still open. The second
connection got its tokens in bursts, up to 11 s after they were saved, and then `generation_stalled`.

**Cause.** Each station ran its own generation, and read the other's tokens only after it had lost the race for a save. The later generation then recomputed
what it had just read, and attempted no save meanwhile. Its poll of the store looked only for a `DELETE`.

**Fix.** The second station follows the first one's generation ([bug 201](201-resume-deadline.md)), and is told of each save. Where stations cannot reach
each other, both still generate, and the poll now also fails when the next token exists.

**Test.** `test_second_station_sends_saved_tokens_at_once` allows 0.15 s, and 2.3 s without messages between the stations. Both cases fail on 022d613.
The existing tests of racing stations now also run without those messages, so that they still race.

**Rerun.** In the reproduction script `second_station_stalls`, all 130 tokens arrived within 0.1 s of the first connection's.

**Cost.** One read of the store per token and follower. A second connection no longer takes a second seat.
