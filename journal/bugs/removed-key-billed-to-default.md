# A removed key's request was served, and billed to `default`

**Found by** the independent test of the clients. Requests sent their headers, the key was replaced, and then their bodies arrived. Some were served, and counted under the name `default`.

**Cause.** The API checked the key only with the headers, and a stream only every 0.25 s. A stream that started without an account took the default one's name.

**Fix.** The API checks the key again after the body, and a stream checks it before it accepts each token.

**Cost.** One lookup per token.

**Test.** `test_key_that_is_removed_while_the_body_arrives_is_refused` and two cases of `test_key_that_is_removed_before_its_stream_starts_gets_no_token` fail without the fix.
**Rerun:** all 16 requests of the tester's script got 401.
