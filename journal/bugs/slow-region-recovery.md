# Open: recovery from a lost region is slow on a late host

**Found by** the full-size runs of `lost-region`, on real processes. In one of [two runs](../kv-replicas.md#on-a-quiet-machine), 25% of the two bands' streams waited over 10 s and one waited 70 s. No token was wrong.

**Likely causes,** not confirmed. The loss saturates the host, a congested station does not fail over, and streams on replicas share boards.

**Test.** None: it needs a full-size run.
