# Open: several starved hosts cost most of the output

**Found by** our own two runs of `lumara` under `chat` on 17 machines, 16 of them for satellites. In the second, promises 1 to 4 held. The first was ended before its check.

| Satellites' hosts | Rule | What happened |
| --- | --- | --- |
| 3 cores, two with 35 and 50% of steal | Any minority counts as lost, 15 s apart | Both were taken out before any fault. The longer routes made five more late, and output fell from 430 to 80 tokens/s |
| 6 cores, three with over 30% of steal | At most two in a cell | 600 tokens/s without a fault. With a fifth, a fiftieth and the whole of a core for one host, and then a killed host, in turn: about 440, 350, 190 and 105. Two others were late nearly throughout, and output did not return between the faults |

**Cause,** inferred. Each host has whole rings, so a lost one sends its relayed traffic the other way round the shell, and a host without a reserve then becomes late. Taking that one out too moves the load again, or cuts the shell in two.
Leaving it in keeps slow relays on most routes. Its pause slows only its own streams, and no station sees enough stalls to close its admission.

**Not tried.** Routes that weigh a late host, and a pause for the streams whose packets cross one.

**Test.** `test_streams_leave_three_starved_hosts`, marked as expected to fail.
