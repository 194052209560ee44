# A host with another chat template joined the cluster

**Found by** the independent operator test. One greedy chat request got different replies at two stations, and a stream of one got `model_changed` at the other.

**Cause.** Hosts compared the checkpoint's digest, which covers only the weights and their settings.

**Fix.** They also compare the tokenizer's digest, and the loaded settings of [bug 115](115-other-tool-template.md), which that digest omits.

**Test.** `test_host_with_another_chat_template_is_refused` in `tests/runtime/test_changed_starts.py`, which fails on 022d613.

**Rerun.** The reproduction script `operator-other-tokenizer-joins` timed out in its set-up, with status 2. Either host can be the one that exits, and the script
looks at the second only once the first is ready. A copy that checks both exits 0.
