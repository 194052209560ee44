# Bug 119: a stopped gateway ended an HTTP/1.0 stream like a complete one

**Found by** the independent clients test, which sent SIGTERM to a gateway during a stream and read an orderly end of the body.

**Cause.** HTTP/1.0 has no last chunk, and only stations set `SO_LINGER` to turn a close into a reset.

**Fix.** The gateway calls the stations' function before the first byte, and undoes it once the kernel has the last one.

**Test.** `test_stopped_gateway_resets_only_an_unfinished_http_1_0_stream`, which fails on 022d613.

**Rerun.** The reproduction script `stopped_gateway_truncates_http_1_0` exits 0 with a reset.
