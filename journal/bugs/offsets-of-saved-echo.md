# An echo that 022d613 saved replayed with wrong offsets

**Found by** the independent test of the storage fixes, with a prompt that ends in an EOS token. It was a regression from the fix of bug 121.

**Cause.** The saved text lacks that token, and the offsets were calculated as if it had it.

**Fix.** If the saved text is the earlier decoding of the prompt, the offsets follow that decoding.

**Test.** `test_offsets_fit_a_saved_echo_without_its_final_eos_token` failed before the fix. The reproduction script `disks-upgrade-changes-echo-offsets` exits 0.
