# A large result was cut although its client kept reading

**Found by** the second independent test of the clients, with a result of about 15 MB at 1 Mbit/s.

**Cause.** The write timeout of 60 s ran until the whole buffer had drained, and a result is one write.

**Fix.** It now runs from the last time that the buffer shrank.

**Test.** `test_steady_reader_keeps_its_socket_beyond_the_write_timeout`, which received 21.7 of 33.6 MB without the fix. The reproduction script `clients-steady-reader-loses-large-result` exits 0, with all 13.9 MB in 111 s.

**Cost.** A slow reader holds its result for longer. That counts against its own key's share of the buffers.

**The same mistake in streams.** I had judged `slow_reader` harmless. The independent check of this fix then got it at a steady 80 KB/s: the kernel's send buffer
holds megabytes, and a write stays blocked while that drains. Both timeouts now count the kernel's queue too. The test is `test_steady_reader_of_a_stream_is_no_slow_reader`.
The reproduction script `api-steady-stream-reader-disconnected` exits 0.

**And in a stream's final events.** The independent test of the API lost `response.completed` at a steady 12 KB/s, and got a clean EOF on a cut HTTP/1.0 stream. A response counted as complete while the transport still
held its last message, so the idle timeout ran and the reset was disabled. It is now complete only once the kernel has every byte, and the write timeout applies until then.
`test_idle_timeout_discards_no_unsent_event` and `test_http_1_0_stream_is_reset_only_if_its_final_events_are_cut` failed without the fix.

**Rerun.** `clients-idle-timeout-cuts-final-events` exits 0, with `[DONE]` after 3.59 MB and 306 s. So does `clients-http-1-0-cut-without-reset`.
