# A file's deletion through the gateway was a 404 after a lost response

**Found by** an independent tester, with a proxy that dropped the first response.

**Cause.** The gateway repeated the request, and the file was gone. Deletions of streams and responses already succeed when they are repeated.

**Fix.** The gateway first reads the file's record, and then reports a `file_not_found` of the deletion as its success. A record of the deletion in the store would be a write, which a full store refuses.
Taking every 404 after a retry for a success would hide a wrong id.

**Cost.** One more round trip. Two concurrent deletions can both succeed.

**Test.** `test_deletion_of_a_file_succeeds_if_its_first_response_is_lost` drops a response of the read and of the deletion. **Rerun:** the tester's script exits 0, but its proxy now drops the read's response.
