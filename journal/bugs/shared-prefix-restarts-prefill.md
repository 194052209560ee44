# A longer cached prefix restarted a resumed prefill

**Found by** the independent core test of a490cef, which caused it. A client left during a prefill of 2,500 tokens, another request with the same first 2,200 finished,
and the resume got `generation_stalled` after 22 to 24 s, in 3 of 3 runs on bands.

**Cause.** [The fix for the collapse](301-collapse.md) lets a resume copy its old rows while it continues a partial rebuild. I took any longer source for those, so also another stream's prefix.
When that copy ended, the station closed the nearly finished job and started one after the prefix, whose work was repeated and so no progress.

**Fix** (9592d69). Only a source with every row is tried beside a partial prefill.

**Test.** `test_longer_shared_prefix_does_not_restart_a_resumed_prefill` fails without the fix. The finder's script then had no error in three attempts on real processes.

**Cost.** Such a resume does not use the longer prefix, as before a490cef.
