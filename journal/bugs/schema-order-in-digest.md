# Two schemas shared one reply under an `Idempotency-Key`

**Found by** the second independent test of the clients. A body whose schema listed its properties in another order got the first body's reply instead of a 422.

**Cause.** The body's digest sorted the keys of all objects, so that a client may serialize a repeat differently. But the order in a schema decides that of the reply, and tools reach the prompt as they were written.

**Fix.** A body with `tools`, `response_format` or `text` gets a second digest, of those fields in their own order. A saved request that has only the first digest is compared by that,
so repeats still work across an upgrade. Comparing prompts or grammars instead would have refused those repeats whenever a release renders them differently.

**Tests.** `test_order_of_a_schemas_properties_is_part_of_the_body` and `test_request_that_an_earlier_release_saved_repeats_with_its_streams`. The reproduction script `clients-idempotency-ignores-property-order` exits 0.

**Cost.** A client that reorders the keys inside its tools between attempts gets a 422.
