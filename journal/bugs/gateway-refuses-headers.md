# The gateway refused headers that a station accepts

**Found by** an independent test of the gateway.

**Cause.** It had another HTTP parser. aiohttp's server limits a header to 8,190 bytes and limits their number, and is stricter than h11 about repeated, folded and unusual ones.

**Fix.** The gateway runs on the station's server, whose write timeout and HTTP/1.0 reset replace its own copies. Raising aiohttp's limits would have left the differences in syntax.
aiohttp's client cannot send control characters, so they are handled like bytes that are not UTF-8. It also accepts a long response header now, because CORS repeats the request's.

**Side effects.** A station's write timeout now resets the connection, as the gateway's did. The gateway no longer decompresses a body, so a compressed one gets the station's 415.

**Test.** `test_gateway_accepts_the_headers_that_a_station_accepts` sends 12 kinds of headers to both, and compares the status, the CORS response and the saved key. The gateway of 6d5362c refuses 10 of them.
