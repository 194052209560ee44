# The gateway merged different `Idempotency-Key`s

**Found by** the independent test of the API. Two keys that differed only in a Latin-1 byte returned one stream through the gateway.

**Cause.** aiohttp's server decodes such a byte to a surrogate, and its client omits that when it writes the header.

**Fix.** The gateway sends the SHA-256 digest of a key that is not UTF-8. aiohttp cannot send the bytes themselves.

**Test.** `test_idempotency_keys_that_are_not_utf_8_stay_distinct` failed without the fix.

**Cost.** Such a key is one key at every gateway, but still another one if it is sent directly to a station.
