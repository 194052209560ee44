# A station that is short of CPU refuses a resume too late (open)

**Found by** the stricter checker of `bench`, in [run 1 of `faults`](bug-301-collapse.md), while the hypervisor took about 8 of 30 cores.
Two resumes at one station got their status line after 3.4 s, and neither a token nor an error in 9.8 s. Five at another station got no status line in 5 s.
The clients' own timeouts moved them all to the next station.

**Likely cause.** A connection's 8 s start when the station reads the request, and the promise starts when the client sends it. That leaves under 2 s for the station's own lateness.
Neither station ran the scheduler. I did not profile them, so I do not know how much of their lateness was their own work.

**Not fixed.** The deadline could start at the kernel's receive time of the request.

**Test.** `test_resume_that_a_late_station_reads_is_refused_within_ten_seconds`, an expected failure: the error comes after 11 s.
