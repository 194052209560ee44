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

**Cost.** A short step forward lengthens the retention of the next period's streams by the size of the step. Each station syncs one small file per minute.

## Downtime delayed deletion

The first fix counted all downtime as a clock step, so after any stop of all stations, deletion was late by the downtime. That broke "deleted about 35 s later".

**Fix.** The history also has the host's boot id and `CLOCK_BOOTTIME`, which no step changes. A station that starts in the same boot advances its offsets by the measured downtime. It saves the history at its start too.

Other stations may have saved streams in that downtime, by a clock that was slow only then. So a station leaves the leases that end after its own stop unexpired for one period. If all stations were down, there is no such lease.

**Tests.** Three cases of `test_downtime_of_all_stations_delays_deletion_only_across_a_reboot` failed before the fix. `test_returning_station_keeps_a_stream_that_a_slow_clock_saved_in_its_downtime` fails without the second rule.

**Rerun.** On a real cluster with a period of 100 s, 60 s of downtime and a step of two hours, the stream replayed at 100 s and was gone at 140 s. My first version failed that: it did not age any offset during the first 90 s of
a downtime, not even a new disk's unknown one. `test_restart_does_not_extend_the_first_period_of_a_new_disk` covers it. `clock_step_deletes_streams --single-host` still exits 0.

**Across a reboot, no fix is possible.** Take one host with a stream that is a minute old, and two cases. In one, the host is off for two hours. In the other, it reboots at once, with its clock two hours ahead.
The disks, the wall clock and the uptime at the start are equal, so a station acts the same in both. The first case requires deletion within 35 s, and the second forbids it for 59 minutes. I keep the data:
deletion is then late by the downtime, and is due at most one period after the start.
