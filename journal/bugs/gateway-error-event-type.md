# The gateway removed the type of a Responses error event

**Found by** the independent clients test. A station ends a failed Responses stream with `event: error`, a `type` and a `sequence_number`. Through the gateway only the nested error object
arrived, so a client that dispatches on the type saw no error.

**Cause.** The gateway wrote every stream's last error in the chat format.

**Fix.** On `/v1/responses` it uses the station's own encoder, with the last number that the client has. That also covers the gateway's own `stations_unreachable`.

**Test.** `test_error_of_a_responses_stream_keeps_its_event_type`, which fails on 022d613, compares the event with a direct connection's.

**Rerun.** The reproduction script `clients-gateway-drops-error-event-type` exits 0.
