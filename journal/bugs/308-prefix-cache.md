# Bug 308: the prefix cache lost rows, and missed rows that it had

**Found by** the independent test of the core, on 022d613. No reply was wrong.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On bands, a long prompt with a reply of one token was cached for 15 s instead of 600 s | A member that was also a worker has two runs on the same rows. The last one to close set their expiry, and the job's chain closed last | Closing a run never shortens the expiry |
| After a next turn, the first prompt hit only up to a multiple of 16 | The superseded entry took its prompt's digest with it | The new entry inherits its digests |
| A restarted station found nothing | Entries were announced only once | A station that starts reads the other stations' indexes in pages, with each entry's remaining lifetime |

It asks every station, because those on its own host have restarted with it. Timed repeats of the announcements would have cost traffic all the time.

**Tests.** The last three of `tests/station/test_prefix_cache.py`. My first test of the expiry passed without the fix: it needed a prompt of 700 tokens instead of 200.
The reproduction scripts `short_reply_loses_prefix_cache` (699 cached tokens for each prompt) and `prefix_index_misses` (29 and 29) exit 0.

**Cost.** Two more digests per turn of a conversation, and one copy of each other station's index at a start. Rows that a resume leaves behind can stay until their earlier expiry, and remain evictable.
