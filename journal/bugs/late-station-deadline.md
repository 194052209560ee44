# A station that was short of CPU refused a resume too late

**Found by** the stricter checker of `bench`, in [run 1 of `faults`](301-collapse.md), while the hypervisor took about 8 of 30 cores.
Two resumes at one station got their status line after 3.4 s, and neither a token nor an error in 9.8 s. Five at another station got no status line in 5 s.
The clients' own timeouts moved them all to the next station.

**Cause.** A connection's 8 s started when the station read the request, and the promise starts when the client sends it. That left under 2 s for the station's own lateness.

**Fix.** When the API opens a stream, it reads the request's age from the kernel: `tcpi_last_data_recv` of `TCP_INFO`, which Linux sets for each data segment, also
before `accept`. The age so includes the backlog, the event loop and parsing. It shortens the deadline of a resume and of a repeated `POST`, their reads included.
The simulator passes the time that a request has waited for a paused station.

Every request keeps at least 0.5 s, so one that is read after its deadline still gets its saved tokens. A station that sends nothing for over 9 s is left to the client's timeouts.

**A hole in the first version,** which the new test showed: a `POST` gave its first write 8 s of its own, so a late station with no store still took 15 s. That write now has the connection's deadline.

**Tests.** `test_resume_that_a_late_station_reads_is_refused_within_ten_seconds` was an expected failure. `test_time_before_the_station_reads_a_request_counts_as_elapsed` blocks
the event loop of a real HTTP server, and `test_deadline_starts_when_the_request_reaches_the_host` covers both kinds of request, with and without a store.

**Rerun,** on real processes of `small` with bands. A station got SIGSTOP, then a resume, and SIGCONT 3 or 4.5 s later, when all satellites got SIGSTOP.
The error came after 11.3 and 12.8 s without the fix, and after 8.3 s in both cases with it.

**Cost.** One `getsockopt` per request. A late station refuses a slow resume sooner, and its metrics of queue time and first tokens now include its lateness.
