# The launcher deleted an operator's files in `models/`

**Found by** the independent operator test. An archive in the state directory's `models/` was gone within a second. A checkpoint directory there hung a rollout.

**Cause.** The launcher unlinked every entry except its two current files. A directory made that raise before the model was loaded.

**Fix.** It deletes only names that it writes itself: a SHA-256 with its own suffixes.

**Test.** `test_other_files_in_the_directory_are_kept` in `tests/runtime/test_model_files.py`, which fails on 022d613.

**Rerun.** The reproduction script `operator-models-directory-deleted` exits 0, also with `--file`.
