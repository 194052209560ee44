# The gateway merged different `Idempotency-Key`s

**Found by** the independent test of the API. Two keys that differed only in a Latin-1 byte returned one stream through the gateway.
A comparison of the gateway with a station then showed that it accepted `Bearer KEY\xff` for `KEY`, and used the last of two `Idempotency-Key` headers, while a station uses the first.

**Cause.** aiohttp's server decodes such a byte to a surrogate, and its client omits that when it writes the header. It cannot send the byte itself. A station decodes Latin-1, which loses nothing.

**Fix.** The gateway percent-encodes a key that is not UTF-8, and the station decodes it. In other headers, such a byte becomes U+FFFD, which no API key has. The first key counts.

**First attempt.** A SHA-256 digest kept the keys distinct, but a repeat that went directly to a station had another key, and would have been generated again.

**Tests.** Three cases of `test_idempotency_key_is_the_same_through_the_gateway_and_at_a_station`, and `test_api_key_with_a_byte_that_is_not_utf_8_stays_invalid`, failed with the first attempt.

**Cost.** The header `X-Idempotency-Key-Encoding`. An earlier station ignores it, and uses the encoded text as the key.

**Rerun.** `clients-gateway-merges-idempotency-keys` now gets three different streams.
