# A refused request kept its `Idempotency-Key` if its station died

**Found by** the independent test of the store, on real processes: a 503 in a pause of the store, a kill of the station, and then a 422 for another body.

**Cause.** A claim was permanent from its first write. A refusal undid it with writes that only the station's memory held.
[One uncertain step must remain](125-idempotency-keys.md), and I had concluded that nothing could be done. But the step can move to where only a client that misuses its key meets it.

**Fix.** The claim also writes `streams/ID/claim`, and the station deletes that entry after it has sent the stream's id. A token or a `DELETE` confirms the claim too, and earlier streams have no such entry.
A refusal writes nothing. A request that finds a pending claim waits for its confirmation, and otherwise claims the key itself once it is admitted, on the condition that the claim is unchanged:

| Body | Waits | Then |
| --- | --- | --- |
| The same | 1 s | Continues the saved stream, with its seed and model, under its own attempt id |
| Another, or the same if that stream's model is gone | 4 s | Binds the key to a new stream |

The marks of repeats, the refusal records and the release are deleted.

| Rejected | Why |
| --- | --- |
| A repeat renews the claim before its admission | An admission can outlast another body's 4 s, and both then get a 200 |
| A repeat does not wait | In an ordinary race it would generate the stream a second time, and `max_streams = 1` would refuse it |
| The loser of a claim always deletes its stream | Its claim may have applied without a reply, and a repeat's client may have that id. The rollback now requires that no claim ever named the stream |

**Cost.** One more write per keyed request, off the token's path. If the station or the store fails between the id and its confirmation, another body can get a new stream instead of 422. The first stream still resumes by its id.

A resume of a stream without tokens confirms the claim too, since it proves that a client has the id (`test_resume_confirms_the_claim_of_a_station_that_died_after_sending_the_id`). No other case can be fixed:
until then, a station that died after sending the id and one that died after a refusal leave equal entries, as `test_refused_and_accepted_claims_leave_equal_entries_if_the_station_dies` shows.

**Tests.** `test_idempotency_key_is_free_if_the_station_dies_after_an_unconfirmed_claim` was an expected failure, and is unchanged. `test_only_one_body_gets_the_key_of_a_refused_request` races
both bodies for a pending claim at 54 timings, with a late duplicate of every write.
