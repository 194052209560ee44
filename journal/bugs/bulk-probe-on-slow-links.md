# On slow links, a congested copy looked like lost rows

**Found by** `test_bands_on_slow_links_stall_no_admitted_stream` at 2 Mbit/s, which began to fail after other changes. We did not search for the commit.

**How it showed** (simulated). A prompt of 200 tokens finished its prefill three times. Each time, the copy to its lane was abandoned after about 4 s, and the station recomputed the rows.
Repeated work is no progress, so the stream ended with `generation_stalled`. No node or link had failed.

**Cause.** After a timeout, a copy requests a single row. Its reply should pass the bulk queues, and so distinguish congestion from a lost holder. But a whole chunk is always bulk,
and on a slow link a chunk is one row. The probe waited behind the other copies, and the third timeout ended the copy.

**Fix.** The request says that it is a probe (`RowRange.is_probe`), and the reply to a probe is never bulk. The same run now recomputes nothing. At 1.5 Mbit/s, all six streams finish instead of five.

**Cost.** On slow links a starved copy sends one row per timeout with the priority of tokens. The run's longest gap between tokens went from 1.35 to 1.36 s.
At 0.5 Mbit/s the test still fails, and remains an expected failure.

**Test.** `test_copy_of_one_row_chunks_finishes_while_bulk_traffic_is_starved` drops every bulk reply, and fails without the fix. Nothing was run on real processes.
