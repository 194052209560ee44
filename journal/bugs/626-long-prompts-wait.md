# Mostly fixed: admitted long prompts waited for minutes

**Found by** independent testers, on real processes. On `lumara` with prompts of 1,150 tokens, 123 of 217 admitted ones waited over the limit of 60 s, and one 151 s. Of 14 simultaneous prompts of 1,500 tokens, all were admitted, and the last waited 135 s.

**Cause.** The prediction ignored the time that a prompt had waited and the new prompt's length, and pooled the pipelines of all models and regions.

**Fix.** [Each pipeline's queue decides](../prompt-waits.md), which has the options and their figures. A prompt can still exceed 60 s if its pipeline shrinks or closes after its admission. Neither case has run again on real processes.

**Tests.** `tests/station/test_prompt_waits.py`, whose last test shows the remainder and is expected to fail.
