# A saturated host broke the 10 s promise

**Found by** the checker of `bench`, in [a run of `chat`](../relay-slack.md#the-slack) on 16 cores, and repeated by an independent tester who left `lumara` 3 or 4 cores for a minute. Connections got neither a token nor an error for 15 s.

**Cause.** Among 300 runnable satellites per core, a station got a few percent of one, even at their niceness of 12. The launcher that set it competed for the same cores.

**Fix.** The supervisor [gives the stations precedence](../cpu-shortage.md), and the streams' pauses shorten the queue. A niceness of -15 alone was too little: stations waited 3 s, and 322 connections were silent with 2 cores.
With -20, and satellites at 19 while a station waits, the promise held with 4, 3 and 2 cores on one machine. On a slower one, five connections were silent with 3 cores, and none once the stations' periodic work slowed with the pause. Each is one run, as root.

**Tests.** `tests/runtime/test_cpu_shortage.py` checks the priorities, and `test_stations_report_less_often_while_their_host_pauses` the stations' work. The promise itself needs a full-size run.
