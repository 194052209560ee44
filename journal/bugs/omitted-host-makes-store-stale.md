# The return of an omitted host made the running store stale

**Found by** reading, and reproduced with a real embedded store.

**Cause.** `--accept-stale-store` started a generation only if the store was behind a witness that answered. If the only newer witness was on the omitted host, the generation continued.
At that host's return, the others adopted its revision, and the store refused their requests.

**Fix.** A start with the option begins a generation whenever a host has not answered, unless another host is already prepared and so has made that decision.

**Test.** `test_newer_witness_of_the_omitted_host_does_not_make_the_store_stale` failed without the fix. With it, three real hosts served a saved stream after the return of one whose witness file had been set 100,000 revisions ahead.

**Cost.** Such a start has a new generation even if nothing was lost, so an omitted host that still runs always exits at its return.
