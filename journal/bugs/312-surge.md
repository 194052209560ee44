# Bug 312: bands recover slowly from a surge on a host that is short of CPU

**Found by** our first full-size run of `surge` on bands, at 50603f4, which has [the limit on replacements of workers](302-worker-churn.md). It ran for 480 s on 24 cores, beside other work.
Promises 1 to 4 held for 167,887 tokens. The verdict failed it for its last output, and for 140 prompts that waited too long.

| The 30 s up to | 180 s | 240 | 300 | 330 | 390 | 420 | 450 | 480 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s | 518 | 401 | 373 | 277 | 201 | 303 | 314 | 277 |
| Prompts in flight | 41 | 231 | 222 | 178 | 125 | 78 | 47 | 246 |
| Cores | 13 | 16 | 17 | 17 | 17 | 14 | 12 | 18 |

The surge lasts from 200 to 320 s.

**Likely causes**, from the counters of a second run, which had 5 to 6 cores of steal.

- Admission allows a backlog of 30 s of the idle boards' emulated time, which was about 200 prompts. The late host finished only 115 to 135 positions per second, so the real backlog was minutes.
  Every prompt in flight costs lease renewals, progress reports and fetches, however slowly it advances. Plans alone took up to 1.4 cores.
- From 420 to 450 s no station was congested and the host had CPU to spare, but requests were still refused, probably by the congestion windows. Then 200 prompts started within 30 s, as when those windows become unlimited.

**First attempt: count the lateness.** The backlog was multiplied by the hosts' slowdown, from an average of the lateness over 30 s, against a limit of 45 s. That was not enough.
The runs below used `lumara` with 300 sessions on 14 cores, and a surge to 1,600 from 100 to 200 s, with other work on the remaining cores. Each ran once, on a build with added counters.

| | Lateness only | Lateness and a limit on prompts |
| --- | --- | --- |
| Tokens/s before the surge | 409 | 415 |
| Lowest and last 30 s after that | 215, 260 | 436, 482 |
| Most prompts in flight (mean of 30 s) | 210 | 132 |
| Admitted connections that got an error | 662 | 0 |
| Verdict | Failed, with 164 overdue prompts | Passed |

The unchanged code was not run at that size. On nine planes with 3 and 4 cores, the first attempt left output unchanged (85 and 117 tokens/s before, 91 and 118 with it).

**Cause.** The backlog counted positions, but the host pays per prompt, and the surge's prompts are short: 200 of them were under 30 s. Every station was also offered all free seats at once, before the lateness could rise.

**Fix.** One prompt per 10 boards fills the backlog too, and each station is offered its share of what remains. Both limits are divided by the slowdown.
The limit in time rose from 30 to 45 s, because [a run of 2,400 s](303-long-runs.md) refused 23 requests when a dozen long prompts coincided. That the limit caused them is an estimate from the history. That run had at most about 70 prompts in flight, against the new limit of 105.

**Not tried.** A congestion window that keeps growing instead of becoming unlimited.

**Cost.** A host whose average lateness exceeds 4 ms refuses earlier, and above about 6 ms it can refuse plain `chat`. After the surge, refusals fell from 225 to 8 per 30 s over 150 s. The constants were chosen on one machine.

**Tests.** `tests/bands/test_prompt_limits.py`, and `test_prefill_backlog_counts_lasting_lateness`, in which one pause must not close admission.

**Rerun, still open in part.** The bundled `surge` at 6cc0937, for 480 s, beside an almost idle cluster. Output was 520 to 580 tokens/s in every 40 s from 80 s on, and promises 1 to 4 held for 240,854 tokens.
The verdict still **failed** it, for one prompt that waited too long instead of 140. Eleven more were overdue at the end, and two connections got `generation_stalled`. Refusals had not ended 120 s after the surge.
Short prompts go first, so I suspect that they overtake the longer ones that were admitted at the surge's start. That was not examined, and has no expected failure.

**With the standing pipelines,** [two runs](../pipeline-overload.md#the-bundled-surge) passed the verdict with no error of an admitted connection. Refusals still outlast the surge by over 80 s.

[Retries now go last](../pipeline-overload.md#retries-go-last), which shortens that time by 30 to 50% in the model. It still exceeds the aim of 60 s, and `tests/station/test_surge.py` has the expected failure.
