# The sessions that fit

`plan` gave a roofline of 1,117 tokens/s for `lumara`, which suggests over 700 sessions. Measured on fixed lanes at 8b50e60, 400 sessions
were 99% on time, and 500 were 76% on time with 196 refusals.

The roofline omits the redundant work during exchanges, the prompts, and the variation of the load. `placement/capacity.py` adds them:

1. A token costs its decode time plus 70 / 215 prompt positions. Admission fills a board to 95.5%.
2. Little's law turns the token rate into sessions, with the token time and the 25 s pause.
3. A margin of two standard deviations, of the square root of the count each, removes about 9% at this size. I chose two with the measured range in mind,
   so the agreement on `lumara` is no independent check.
4. Unsharded passes arrive at a board in no fixed phase. An M/D/1 wait within the on-time budget then limits the utilization.

| Scenario | Calculated | Evidence |
| --- | --- | --- |
| `lumara`, fixed lanes | 462 | Measured: between 400 and 500 |
| `lumara`, bands | 438 | Measured: no refusal at 400. The limit was not searched |
| `strip` | 52 | Simulated at 8b50e60: 49 sessions are all on time |
| `lumara-fast` | 636 | Measured at 8b50e60 on late hosts: 800 are 97% on time, and 1,600 are 25%. So the M/D/1 term is at least 20% too pessimistic |
| `lumara-small-memory` | 549 | Measured: 400 are 99% on time, with the median board 55% busy. The limit was not searched |
