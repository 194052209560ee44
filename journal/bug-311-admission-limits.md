# Admission counts neither host CPU nor link time (open)

**Found** in the project's own runs: Granite on 2 cores ([real-model](real-model.md#timeouts)), and bands at 10 Mbit/s ([band-faults](band-faults.md#what-remains)).
Neither was rerun. Both tests below are in `tests/faults/test_admission_limits.py`, simulated with 4 layers, and are strict expected failures.

| Case | Symptom | Cause | Test |
| --- | --- | --- | --- |
| Hosts short of CPU | With every satellite 0.1 s late, a burst of 12 prompts of 1,200 tokens is admitted, and admitted streams later end with `overloaded`. With 89 or 530 tokens all finish | The congestion window starts unlimited, and its only signal is the reports of admitted streams | `test_congested_hosts_end_no_admitted_stream_of_a_burst` |
| Bands forced onto slow links | At 2 Mbit/s, one of six admitted prompts gets `generation_stalled`. At 5 and 10 Mbit/s all finish | Probably the links' queues: admission counts board time and memory only. This was not traced | `test_bands_on_slow_links_stall_no_admitted_stream` |

**Not fixed,** and no fix was tried. A window that starts small would refuse bursts on every healthy cluster, so the first case needs an estimate of the host's time per position.
The second needs link time in the scheduler's model. The planner does not choose bands on such links, and all errors are explicit and retryable.
