# Bug 110: a checkpoint that was written during `deploy`

**Found by** the independent operations test. An overwrite in place gave wrong tokens under the final checkpoint's fingerprint. A copy that
truncated the file first killed the launcher with SIGBUS, and every node with it.

**Cause.** `load_checkpoint` read each tensor twice through a map of the operator's file: for the blocks, and for the identity.

**Fix.** `TensorReader` copies each file once into sealed memory, and maps that. Blocks and identity then come from the same bytes. A load is
also refused if the inode, size or change time of any model file differs afterwards. That rejects a mixture of two exports, and covers the
tokenizer's files, which are read twice too.

Wrong guess: that safetensors' `backend="pread"` would do. `strace` shows that it still maps the file to open it, and two reads could still differ.

**Tests.** `tests/model/test_changing_files.py`. On 022d613 the truncation ends the child with signal 7, and the other three cases fail.

**Rerun.** The reproduction scripts `deploy_serves_wrong_weights` and `deploy_crashes_on_overwritten_file` exit 0. They start their write when the
launcher maps the operator's file, which no longer happens, so that proves little. Copies that start it when the sealed file is mapped
exit 0 too, and all five deploys of the second were refused with the file's name.

**Cost.** One more copy of the weights during a load, which is freed before the catalog is built. A file whose writer pauses for the whole load
is another model, with its own fingerprint. A wrong copy that 022d613 saved in `models/` has a valid SHA-256, and must be deleted by hand.
