# Bug 214: `bench` replayed streams that had rightly expired

**Found by** the independent input test: with `emulation.time_scale = 3`, a correct cluster failed with "a saved stream was rejected".

**Cause.** `service.retention_s` counts wall-clock seconds. The choice of streams to replay, and the verdict's demand for a replay, both subtracted it from emulated time.

**Fix.** Both call `get_emulated_retention`, which divides by the time scale and is never longer than `retention_s`. My first version only divided. That was wrong for the simulator
with a time scale below 1, since its wall clock is the emulated one.

**Tests.** `test_expired_streams_are_not_replayed_in_slow_emulated_time` and `test_stream_that_expired_by_the_wall_clock_needs_no_replay`.

The reproduction script now exits 0.

**Cost.** A slowed run replays only its last `retention_s / time_scale` seconds.
