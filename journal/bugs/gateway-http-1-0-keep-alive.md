# The gateway did not end an HTTP/1.0 stream with `Connection: keep-alive`

**Found by** a comparison of the gateway with a station. The client got `[DONE]`, and then no EOF, which is the only end of such a body.

**Cause.** aiohttp kept the socket open for another request, until the idle timeout.

**Fix.** The gateway closes the socket after every HTTP/1.0 stream, as a station does.

**Test.** `test_http_1_0_stream_ends_although_its_client_asks_for_keep_alive` timed out without the fix.

**Cost.** None.
