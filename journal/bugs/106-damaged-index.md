# Bug 106: a flipped bit in SQLite's index hid saved entries

**Found by** the independent storage test, which flipped one bit in each of three index keys. A cancelled stream replayed without its last token and ended in `[DONE]`,
a finished stream got 404, and an `Idempotency-Key` created a second stream. Nothing was logged.

**Cause.** `quick_check` does not compare an index with its table, and an entry's checksum helps only if the entry is found. The station took absence for the end of the stream.

**Fix,** in three layers:

- The store runs `integrity_check` when it starts.
- Damage can also come later, so each read compares its index keys with the table's, and those of both neighbours. A search that one bad key misleads ends beside that key.
  After a mismatch the store process stops, and its next start names the file. Backups read in the same way.
- For both back ends, a station reports `stream_damaged` if a stream has a status and no request, or fewer tokens than its usage entry counts. I first planned a token count in the
  status "cancelled". The usage entry is already written with every token, covers suspended streams too, and exists in old data.

**Tests.** `tests/store/test_embedded_store.py` flips a bit before the start, and each of a key's 24 bits in either copy after it. `tests/station/test_missing_entries.py` removes the request or the last token.
All failed before the fix. The reproduction script `damaged_index_truncates_stream` exits 0: `up` refuses the file.

**Cost.** Opening a million entries in 247 MB takes 2.9 s of CPU, up from 0.2 to 0.3 s (measured twice), so a large store is away longer after a kill. A page of a replay reads two more keys.

**etcd** has no second copy of a key, so a damaged idempotency key there looked unused. Each claim now also writes `KEY/copy`, which the existing reads and deletions of that prefix cover. A request that finds only the copy restores the key.
That costs one put and one comparison in existing transactions. Keys of earlier releases have no copy, and only a scan of all streams could find their owner.
`test_idempotency_key_whose_entry_has_a_damaged_name_keeps_its_stream` renames the entry in a store. No bit was flipped in a real etcd's file.
