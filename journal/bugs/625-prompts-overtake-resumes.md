# A key's new prompts overtook its resumes

**Found by** an independent tester, on real processes. After a restart of all hosts, resumes were refused up to 32 times while new prompts of their key were admitted.

**Cause.** The scheduler skipped a resume that had to wait, and continued with the key's prompts. In a station's queue, an overdue prompt got a last attempt ahead of any resume. A refused resume returned as the newest, so it could starve.

**Fix.** A resume without a slot holds back its key's prompts for the same model, unless their tier is higher. The scheduler remembers for 300 s when a stream first waited, through any station, and a station when it first refused one. The oldest goes first. In the tester's case, 0 of 3 prompts now overtake (measured).

The cost: a resume that fits nowhere holds those prompts back for its 3 s. Fixed lanes order only each station's own queue, and between stations rely on the slots that they reserve for resumes.

**Tests.** `tests/station/test_resume_order.py`.
