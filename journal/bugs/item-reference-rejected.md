# The Vercel AI SDK's second turn got a 400

**Found by** an independent test of client libraries.

**Cause.** Its default provider sends each earlier assistant message as `{"type": "item_reference", "id": ...}`, which the input schema lacked.

**Fix.** An item's id contains its stream's id, so a reference needs no new stored key. Each named response is read once, 8 at a time, in the request's own scope, and its items pass through the same
conversion as those of `previous_response_id`. An unfinished response gives its saved text, because a user who stops a reply keeps it in the conversation.
The referenced items count against the body limit, so 1,024 references to one long item are refused early.

**Tests.** `tests/api/test_saved_responses.py` compares the prompts of references and of the items themselves. On real processes, `ai` 6.0.359 with `@ai-sdk/openai` 3.0.151 completed three turns with a function call,
streamed and not: 8 of 8 requests got a 200, and 6 of them had references.
