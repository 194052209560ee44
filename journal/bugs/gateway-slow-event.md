# The gateway never finished an event that took over 9.8 s to download

**Found by** a reading of the code, and reproduced on `small` behind a throttling proxy.

**Symptom.** At 600 bytes/s, a stream of 3 tokens with `return_trace` finished in 35 s without the gateway. Through it, the stream ended with `stations_unreachable` after one token and 4 connections.

**Cause.** Only a whole event reset the gap timeout, and each resume restarted the event's download.

**Fix.** In the gateway and `chat`, the bytes of an incomplete `data` line extend the gap deadline to the silence deadline. Comments do not. The same case now finishes in 35 s on one connection.
The clients of `bench` are unchanged, because they measure the time between whole tokens.

**Cost.** If a link fails inside an event, the resume can be up to 5 s later.

**Test.** The case `event` of `test_gap_timeout_waits_only_for_the_rest_of_an_event` fails without the fix.

## The upload counts toward the first byte's timeout

At 1,000 bytes/s, a body of 13 kB succeeded in 14 s without the gateway, and ended with `stations_unreachable` through it. A station allows 15 s for an upload, and the gateway 12 s until the first byte.
Those 12 s are the documented failover time, and socket and proxy buffers hide an upload's progress. A longer timeout would delay every failover from a paused station.

**Fix.** The first attempt keeps its 12 s. After a silence, the next ones add the time of the body at 250 bytes/s, up to a station's 15 s. For a file, whose upload a station lets run longer, that cap doubles with each silence.
Asking `/health` whether the station is alive does not work, because that request queues behind the upload.

**Cost.** Such a request loses its first 12 s. A second failover of a request with a body of 4 kB or more takes 27 s instead of 12.

**Test.** `test_repeat_after_a_silence_has_time_for_its_upload`. **Rerun:** on real processes, 13 kB at 1,000 bytes/s took 14 s directly, and 26 s through the gateway.

## That time outlasted the retry timeout

**Found by** an independent tester of the fix above. With `--retry-timeout 30` and a paused station, a file of 200 kB got its 503 after 81 s, and after 49 s in 7519c25f.

**Cause.** The time for the upload doubled without regard to the retry timeout. **Fix.** It ends with that timeout. **Cost.** A slow upload needs a retry timeout that covers it.

**Test.** `test_upload_time_ends_with_the_retry_timeout` fails without the fix. The test above now has a retry timeout of 60 s instead of 1 s. **Rerun:** 54 s on real processes, and the tester's script exits 0.
