# Bug 105: a clock step deleted saved streams

**Found by** the independent storage test. It put one launcher's clock 2 hours ahead for 25 s. A stream that was seconds old then got 404, and its
`Idempotency-Key` created another stream. On the default single host, that needed no other fault.

**Cause.** The sweep went by the earliest clock among the stations heard in the last minute. On one host, or with the other hosts' stations down, that is one clock.

**Fix.** A station records the offset between the latest wall clock that it hears and its own monotonic clock. It keeps each offset for one retention period after it
last saw it. Leases start by the highest offset and expire by the lowest, so a step in either direction takes effect only once the streams from before it have had their period.
The offsets go to the station's disk every minute. A station without that file assumes the worst, and deletes nothing for one period.

| Option | Outcome |
| --- | --- |
| Detect a step only while the process runs | Not built: a host that boots with a wrong clock is the common case |
| A logical clock in the store | Not built: a full store accepts no write, so that clock would stop just when streams must expire |
| Delete nothing for one period after every start | Not built: a cluster that restarts more often would never delete |
| Move leases that lie in the future back to the present | Not built: one slow clock could then shorten them all |

**Tests.** `test_step_of_all_clocks_neither_shortens_nor_ends_retention` has steps in both directions, with stations that run, restart or are wiped. Its five cases failed before the fix.
`test_frequent_restarts_do_not_prevent_deletion` guards against the third option. The reproduction script `clock_step_deletes_streams` exits 0, also with `--single-host`.

**Cost.** To a process that starts, two hours of downtime and a clock that is two hours ahead look the same. One of "kept for at least the period" and "deleted 35 s later" had to give way, and
I kept the data: after all stations were down, deletion is late by the downtime, and is due at most one period after the start. A short step forward lengthens the retention of the next
period's streams by the size of the step. Each station syncs one small file per minute.
