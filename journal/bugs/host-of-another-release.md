# A host of an earlier release crashed the launchers of a running cluster

**Found by** the independent operations test. A host that returned with 022d613 ended each running launcher that polled it, with a `ValidationError` traceback.

**Cause.** The state that launchers exchange has gained fields, and the poll did not expect a signed reply that it cannot decode.

**Fix.** Such a peer is refused like one with another cluster key: a running host logs it and continues, and a starting host exits with one error.

**Limit.** Hosts now compare a [protocol version](../protocol-version.md). A host of 022d613 still ends with its own traceback.

**Test.** `test_peer_of_another_release_ends_only_a_starting_host`.

The reproduction script keeps both running hosts through two starts of 022d613. It needed an empty state directory for that host, because 022d613 refuses the present version.
