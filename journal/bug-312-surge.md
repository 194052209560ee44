# Bug 312: bands recover slowly from a surge on a host that is short of CPU (open)

**Found by** our first full-size run of `surge` on bands, at 50603f4, which has [the limit on replacements of workers](bug-302-worker-churn.md). It ran for 480 s on 24 cores, beside other work.
Promises 1 to 4 held for 167,887 tokens. The verdict failed it for its last output, and for 140 prompts that waited too long.

| The 30 s up to | 180 s | 240 | 300 | 330 | 390 | 420 | 450 | 480 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s | 518 | 401 | 373 | 277 | 201 | 303 | 314 | 277 |
| Prompts in flight | 41 | 231 | 222 | 178 | 125 | 78 | 47 | 246 |
| Cores | 13 | 16 | 17 | 17 | 17 | 14 | 12 | 18 |

The surge lasts from 200 to 320 s.

**Likely causes**, from the counters of a second run, which had 5 to 6 cores of steal. Neither is confirmed by a fix.

- Admission allows a backlog of 30 s of the idle boards' emulated time, which was about 200 prompts. The late host finished only 115 to 135 positions per second, so the real backlog was minutes.
  Every prompt in flight costs lease renewals, progress reports and fetches, however slowly it advances. Plans alone took up to 1.4 cores.
- From 420 to 450 s no station was congested and the host had CPU to spare, but requests were still refused, probably by the congestion windows. Then 200 prompts started within 30 s, as when those windows become unlimited.

**Not tried.** A backlog that counts the pacing of late satellites, and a window that keeps growing instead of becoming unlimited.

**Test.** None yet. The simulator charges no host CPU.
