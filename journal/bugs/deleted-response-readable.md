# A deleted response stayed readable

**Found by** an independent test of the API. After `"deleted": true`, a GET and `previous_response_id` still returned the response.

**Cause.** `DELETE` and `POST .../cancel` were one operation, which only ends a stream.

**Fix.** `DELETE /v1/responses/{id}` deletes the tokens, and replaces the request by its scope and body digest, with the status `erased`. Every route reads through one replay, which takes that status for a missing stream.
Open connections still end as cancelled, and the usage stays. A `DELETE` of a chat or a completion still only ends it, as documented.

**Rejected: deleting every key.** A late duplicate of the first save would create the request again. A client's late repeat would find its `Idempotency-Key` free, and be generated and billed again.
And the gateway's repeat of the `DELETE` would get a 404. The remainder expires with the stream's retention.

**Tests.** `tests/api/test_saved_responses.py` tries each route at a second station, before and after the deletion, and searches the store for the content.
