# A background response whose station was lost never finished

**Found by** the author of [an earlier fix](123-background-errors.md), and documented as a limit: only two polls or a resume continued it.

**Cause.** Only the station's memory knew that the stream had to continue.

**Fix.** Each process lists its background responses in one lease in the store, before it answers the POST, and renews that every 5 s while it can serve. A station that sees a lease unchanged for 15 s renews it conditionally,
so that only one does, and takes as many of its streams as it has slots for.

**Not chosen.** The stations' claims would show a lost station without a write, but not after a restart of all hosts, and a stream that waits between two retries has no claim. A lease for each stream would take 256 writes instead of one.

**Cost.** One more store round trip in a background POST, and one read per station every 5 s.

**Test.** `test_other_station_finishes_the_responses_and_deletes_the_lease`.
