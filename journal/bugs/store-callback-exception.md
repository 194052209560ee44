# An exception in a store callback went unnoticed

**Found by** a review of 7519c25f. No trigger is known.

**Cause.** A ground node ran each store request in a task that nobody awaited. An exception left up to 63 other transactions of the group without a result, and could leave the plan directory reading for good.

**Fix.** It stops the node, as the exception of any other event does, and the launcher restarts it.

**Test.** `test_exception_in_a_store_request_or_its_callback_stops_the_node`.
