# An immediate resume was seated away from its own rows

**Found by** the independent test of the core, on real processes and with no fault. A stream of 4,000 tokens was resumed 0.15 s after a disconnect. It moved to another band, copied every row, and got `generation_stalled`.
Three tokens took 12.7 and 15.2 s. After a pause of 2.5 s it stayed in its band.

**Cause.** The scheduler counts KV memory per generation, and frees a stopped one's 0.7 s later. A satellite shares the rows between a stream's generations. So the stream's own rows made its holders look full.

**Fix.** A station reports a digest of the stream's id. Before the scheduler seats a stream, it frees the rows that this stream's earlier generations are releasing.

**Test.** `test_rows_of_a_stopped_generation_leave_room_for_its_resume` fails without the fix, at the same station and at another.

**Rerun.** In the reproduction script, both resumes stayed in their band and took 1.4 s for three tokens. An earlier rerun, on a host with a p99 lateness of 316 ms, had one refusal, whose cause I did not record.

**Cost and limits.** If the resume is seated elsewhere, the old holders count as free up to 0.7 s early. One that then refuses another stream's rows is avoided for that stream.
A generation that the scheduler still believes to run, such as that of a crashed station, keeps its memory.
