# Bug 600: a restore from a pipe created an empty store

**Found by** an independent tester, on real processes. `cat FILE | orbitmesh restore /dev/stdin` reported its entries and exited with 0. The next start served no stream.

**Cause.** The command verified the file, and then opened it again to copy it. The pipe was empty by then, and a pending restore with only its header asks for an empty store.

**Fix.** `restore` reads its input once, and writes each page that it has decoded. The result replaces `pending-restore` only after gzip's checksum has matched. The header's detection also assumed that one read returns a whole line, which a pipe does not promise.

| Option | Verdict |
| --- | --- |
| Refuse pipes | A file that changes between the two reads has the same fault, and decrypting into a pipe is ordinary use |
| Copy first, and verify the copy | An endless input, such as a wrong device, would fill the state directory's disk |
| Decode and encode in one pass | Built. It costs one compression at level 1, which was not measured, and can drop an export's position when a loss is accepted |

**Test.** `test_restore_from_a_pipe_stages_what_it_has_verified`. The tester's script exits with 0.
