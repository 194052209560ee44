# One key's rebuilds blocked every other key's resumes

**Found by** the independent test of [the recovery limit](301-collapse.md), which introduced it. One key resumed 17 long streams. Another key's only stream lost its connection, and could not resume.

**Cause.** I had ordered the waiting resumes by their keys' shares, and took that for fair. But no turn comes free while 16 long rebuilds share the workers and all finish late.

**Fix.** A key without a rebuild has twice the limit. Exempting such keys altogether would remove the bound where every session has its own key.

**Test.** `test_rebuilds_of_one_key_leave_a_turn_for_another` fails without the fix.
In the script's first rerun the stream resumed in 3.4 s, but that run was short of CPU, and so exited 2. The second exited 0, after 2.5 s.
