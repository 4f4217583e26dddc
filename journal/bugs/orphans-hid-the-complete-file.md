# Given two folders, `orphans --changes` left out the only file that had the changes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One member's orphan had all 200 changes, and the other's had none. In one order the command printed none.

**Cause.** It took two files of one log for the same, whatever records each held. Two whose logs forked near their ends had their common changes printed twice.

**Fix.** Each change is printed once, from whichever file has it.

**Test.** `TestEveryChangeThatAnyMemberHasIsPrintedOnce`.

**Cost.** None.
