# Stalled readers held the gateway's requests for good

**Found by** the independent test of the API, as a lead from the code. Clients that stopped reading kept their places among the 448 open requests, so every other request, and `/health`, got a 429.

**Cause.** aiohttp's server has no write timeout. A response without streaming held no request, but kept its socket and its bytes.

**Fix.** Each connection is reset once its unsent bytes have not changed for 60 s, as at a station. The check belongs to the connection, because a response's last bytes are written after its handler has ended.

**Test.** Both cases of `test_gateway_closes_the_connection_of_a_stalled_reader` failed without the fix. They use real sockets, with a shorter timeout and a limit of one request.

**Cost and limits.** One timer per connection, every 3 s. The gateway checks no API key, so one key can still hold all 448 requests while its clients read, or for 60 s after they stop.

On real processes, 448 streams of one key gave another key and `/health` a 429. So did 448 incomplete bodies with a wrong key, for 15 s. Complete requests with a wrong key held nothing.
That was [fixed later](gateway-shares.md).

**Rerun.** With the default timeout, a real gateway in front of a mock station reset a stalled reader after 63 s, and kept one that read 20 kB/s.
