# Partly fixed: one long prompt closed admission for its key's short ones

**Found by** an independent tester, on real processes with late hosts. Beside a prompt of 6,900 tokens, 10 of 39 short prompts were refused, against 2 of 31 at 7519c25f.

**Cause.** [Admission by each pipeline's queue](../prompt-waits.md) took a prompt's wait to be its age less the modeled time of its finished positions. On late hosts, a prompt that ran alone thus "waited" for most of the time.
After 30 s of that, no prompt of its key could overtake it, which closed admission if there was no other pipeline.

**Fix.** Time at the head of a queue counts as running, whatever the progress. A prompt that has run for over 30 s may also wait for as long as it has run.

Simulated with complete nodes: one prompt of 1,900 tokens that needs 110 s, and one of 10 tokens every 4 s, for at most 220 s.

| Refused short prompts | 7519c25f | 81c5ee21 | Head time alone |
| --- | --- | --- | --- |
| One pipeline, punctual hosts | 6 of 32 | 6 of 32 | 6 of 32 |
| One pipeline, hosts 12 ms late | 22 of 55, from about 140 s | 46 of 55, from about 40 s | 22 of 55, from about 140 s |
| Six pipelines, hosts 12 ms late, 108 s | Not run | 0 of 27 | Not run |

**Head time alone was not enough.** A short prompt stays at the head until its progress is reported, so on punctual hosts the long one's wait was 8.9 s after 36 s, against 1.3 s by its progress. The fix takes the larger of both running times.

**Cost.** The fluid model of `lumara` ran 150 sessions with prompts of 1,150 tokens for 340 s. Seed 1 had the same figures before and after.
In seed 0, 50 of 163 prompts had their first token after over 60 s, including their own time, against 42 of 172. The longest took 76 s against 79 s, at the same positions/s.

**Open**, as at 7519c25f, and not tried. By the code, a prompt past its deadline precedes its key's new ones, which are refused while they would wait over 15 s. That fits the refusals that remain in the table.
A fix would change the entrances' order. The tester's script has not run again.

**Tests.** In `tests/station/test_prompt_waits.py`, `test_long_prompt_on_late_hosts_leaves_admission_open_for_short_ones` and `test_slow_prompt_admits_short_ones_for_as_long_as_it_has_run` fail without the fix.
`test_long_prompt_past_its_deadline_leaves_admission_open_for_short_ones` is expected to fail.
