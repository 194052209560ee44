# The same weights from another directory renamed the model

**Found by** an independent test, as a lead. On real processes, a stream of `next` replayed with `"model": "renamed"` after a copy of that directory was deployed, which the docs advise when a source is lost.

**Cause.** A model's name is its directory's, and a deployment replaced the whole entry of its digest. Streams save only the digest.

**Fix.** Weights that the rollout record lists keep their name, and only their source changes.

**Test.** `test_same_weights_from_another_directory_keep_their_name`. The real case now replays with `next`.

**Limits.** The record lists the last 32 models, and none after a restore into new directories. `--model` always has the name of its present directory.
