# Bug 307: heavy keys' resumes starved a key without a stream

**Found by** the independent test of the clients, on 022d613, on full bands with no fault.

**Cause.** Resumes waited at the scheduler, and new requests at their station until a seat was reported free. Every freed seat went to a resume first, so none ever was.
Reading the code showed two more faults. Generations that waited for a seat counted as running, so a preemption could end one of them and free nothing. And the scheduler ignored the keys' weights.

**Fix.** While the bands are full, each station sends the scheduler one new request per key. The scheduler seats by streams per weight. Preemption counts and ends only streams that have a seat.

**Test.** `test_resumes_on_full_bands_get_only_their_keys_shares`. The reproduction script `resumes_starve_light_key_on_bands` exits 0, with 8 of 8 requests served.

**Cost.** A full cluster's scheduler tries to seat up to one more stream per key and station in each pass. Such a request can wait 3 s at its station and 3 s at the scheduler before its refusal.
