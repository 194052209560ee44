# A message to a dead satellite cost its sender all other routes

**Found by** a restore of a cluster with a retired satellite. One station never became healthy: it dropped 2,304 packets in 210 s, with four working links.

**Cause.** A route search stops at its destination's delay. An avoided satellite has the label `CLOSED`, which is 0, so the search stopped at once. Its delay was then reported as infinite,
which the tree took for the radius of a complete search. For the rest of that 4 s bucket, every satellite but the neighbors was unreachable. A health probe asked the same dead relay first in every bucket.
Silent satellites of an `OutageNotice` are avoided in the same way. No release had this search.

**Fix.** A search that does not reach its destination is repeated for the whole shell.

**Test.** `test_search_for_an_avoided_satellite_leaves_the_other_routes_intact`.
