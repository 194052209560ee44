# Bug 216: a proxy's Retry-After stopped the gateway

**Found by** the independent clients test. One proxy answered 503 with `Retry-After: 3600`. The gateway and `chat` sent nothing for 40 s, despite `--retry-timeout 5` and a healthy second station.

**Cause.** The header delayed the attempt at the next station without a bound, and the retry timeout was checked only when a connection ended.

**Fix.** The delay is at most 10 s, the longest that a station asks for, and ends with the retry timeout. A refusal without one of the API's error codes is a proxy's, and
delays no station that has not been tried. A station's own header still does, because an overload concerns the whole cluster.

**Test.** `test_retry_after_of_a_proxy_delays_neither_another_station_nor_the_retry_timeout`, which fails on 022d613.

**Rerun.** The reproduction script `gateway_ignores_retry_timeout` exits 0: the stream took 2.1 s and `/health` under 0.1 s.

**Cost.** A proxy that asks for a longer pause gets a retry after at most 10 s.
