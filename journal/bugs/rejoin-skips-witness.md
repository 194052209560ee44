# A rolled-back embedded store rejoined a stale peer, and served

**Found by** a tester, on three real launchers of 6d5362c. Host b was paused, host a's directory was copied, and host c confirmed a stream. Then a and c were killed, b continued, and a returned with the copy.
All hosts became ready, and the stream was a 404.

**Cause.** A launcher waited for every witness only while no peer ran, but a peer that runs need not be current. By the time c returned, probes and the lease had moved the revision past its witness.

**Fix.** Data starts from a disk only once its launcher has heard from every host since its own start. That covers the embedded store, and a comparison of etcd's logs, where a fourth host can have the only current witness.
A member that copies from two serving peers does not wait.

The embedded store's process can also restart under a launcher that keeps running, whose witness lags by up to a poll. So the store writes each revision to its host's memory, and a file that is behind that counts as stale.
The first attempt wrote it to the witnesses' own table. That was wrong: a client skips its sync for any revision in that table.

**Cost.** With the embedded store, its host cannot restart while another is lost, until that one is replaced.

**Tests.** `test_old_embedded_store_waits_for_every_witness_although_a_peer_runs`, `test_member_compares_no_logs_before_every_witness_has_answered` and
`test_host_refuses_an_old_file_although_only_another_host_has_witnessed_the_commit`.
