# One flipped bit crashed the embedded store at every read of a stream

**Found by** the independent test of the core. A key that was no longer UTF-8 ended the store process 20 times in 24 s, and other streams with it. A value whose type had become TEXT made every replay time out.

**Cause.** The store decoded keys from the unchecked index, and let `sqlite3` decode values by their stored type.

**Fix.** The checks of [bug 106](106-damaged-index.md) catch the key before it is decoded. Values are read as bytes whatever their type, and their checksums judge them.

**Tests.** `test_key_that_is_damaged_after_the_start_is_never_reported_as_absent` includes the high bits, and `test_value_whose_type_is_damaged_keeps_its_bytes` has the type.
The reproduction script `core-flipped-bit-crashes-store` exits 0. With `--value-type` it exits 1, because it demands `stream_damaged`: the bytes are intact, so the replay now succeeds, with no crash and no other stream ended.
