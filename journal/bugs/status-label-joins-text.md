# `orbitmesh status` printed `unresponsivestore-2`

**Found by** the independent test of the operator's tools.

**Cause.** The label column was 12 characters wide, with no separator, and that label has 12.

**Fix.** A space follows every label.

**Test.** `test_label_that_fills_its_column_is_separated_from_its_text` failed without the fix.
