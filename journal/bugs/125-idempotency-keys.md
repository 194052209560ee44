# Bug 125: refused requests kept their `Idempotency-Key`, and repeats failed

**Found by** the independent test of the streams, on 022d613. I found the last row while I looked for the same mistake elsewhere.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A request with `n=8` got a 429, and another body then a 422 | Choice 0 had taken the key, and a later choice's refusal became the response | The admission of choice 0 admits the request (bugs 111 and 118) |
| Two bodies with `n=4` raced for a key, and both got 422 for good | Each choice claimed a derived key of its own, and each body won some | Only choice 0 competes. The others' keys derive from its stream id, so no other body can hold them, even after choice 0 has expired |
| After a 503 in a pause of the store, another body got 422 for good | It marked the stream as shared before it compared the bodies, and that mark prevents the release | The mark has the body's digest in its key, and the release looks only for its own. A conflict with a stream that has no token is checked again for 4 s |
| A repeat with `previous_response_id` got a 404 once that response had expired | The previous response was read before the key | A response that fails before its creation is looked up by its key |
| A background response beyond its key's share got a 429, and kept its key | Its slot was reserved after the stream's creation | It is reserved before |

**Failed attempt.** For the third row I first read the owner's request, and shared it in a second transaction. That added a round trip to every repeat, and
three cases of existing fault tests failed. The mark per body needs none.

**Tests.** `tests/api/test_batches.py`, which also repeats a request that 022d613 saved; `test_another_body_does_not_prevent_the_release_of_a_refused_key`; and
`test_background_response_without_a_slot_leaves_its_idempotency_key_free`. The reproduction scripts `batch_race_breaks_idempotency_key` (0 of 20 keys),
`store_pause_keeps_refused_key` (5 of 5 keys free) and `repeated_response_fails_after_parent_expires` exit 0. `refused_batch_keeps_idempotency_key` now fails in its set-up:
its request is served instead of refused, which takes 87 s, and the script waits 60 s. With a longer timeout it reports that the promise holds.

`refused_batch_by_max_streams` shows the same case on real processes with `max_streams = 2` instead of full KV memory. It sends `n=8`, and then another body with the same key:

| Capacity | 022d613 | Now |
| --- | --- | --- |
| Two choices | 429, then 422, which is the bug | 200, then 422 |
| None | 429, then 200 | 429, then 200 |

**Left open then, and since moved to a harmless step** ([pending claims](refused-key-outlasts-station.md), which also replaced the marks below). If the store applies a claim and its reply is lost, the station answers 503. If it then dies before the store returns, the key stays with that body.

In any protocol, some write is the first after which a surviving station gives another body a 422. Let the store fail at that write, and the station die after its answer, with its messages to other stations lost. The station
cannot know whether the write was applied, and must answer within 10 s, so it gives one answer in both cases:

| Its answer | Wrong if |
| --- | --- |
| A refusal | The write was applied: the key is not free |
| A 200 with the stream's id | It was not applied: another body takes the key of an accepted request |

A further write only moves that step. We refuse, because that error is an explicit 422, and the same body can still use the key. `test_refused_and_accepted_claims_leave_equal_entries_if_the_station_dies`
shows that the refused and the accepted request leave the same bytes in the store.

Not built: a pending release on the station's disk, which would free the key only once that station returns.

**Cost.** A 422 takes up to 4 s while the key's stream has no token.

## A refused repeat kept the key

**Cause.** A repeat of the same body marked the stream as shared before its own admission, and the mark prevented the release for good.

**Fix.** Each repeat has its own mark, and changes it to `refused` if it ends before its client has the stream's id. The refused owner records its refusal too.
Whichever refusal comes last reads all the others, and releases the key on the condition that no repeat and no token has followed. A share applies at most once, so a late duplicate cannot make that condition true again.

**Rejected.** Sharing only after the admission: that write can time out and still apply, which leaves the same bug.

**Tests.** `test_refused_repeat_does_not_prevent_the_release_of_a_refused_key` was an expected failure. Three further tests cover overlapping repeats, an accepted owner and a late duplicate.
The bug showed only in the simulator, and was not rerun on real processes. `store_pause_keeps_refused_key` still frees 5 of 5 keys on them.

**Cost.** A repeat adds one small entry while the stream has no token, and one write if it is refused. A repeat of a stream with a token no longer writes a mark.
