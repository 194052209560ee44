# A resume during a store outage was silent

**Found by** the fault seeds, once their checker timed every connection (seed 12 on fixed lanes). While the store was isolated, clients saw only silent connections, and never a refusal.

**Cause.** A resume gets no byte until the stream has been read. That read had 8 s, and clients leave a station after 5 s of silence.

**Fix.** A replay's first read has 4 s. The choice between `overloaded` and `store_unavailable` used a sign of the store's health that lasts 5 s, and would now have blamed the
API key for an outage. It depends on whether that key's reads are being answered.

**Test.** `test_resume_in_a_store_outage_is_refused_before_its_client_leaves`, which fails on 022d613.

**Cost.** A key that floods a station with replays is refused after 4 s instead of 8.
