# `orphans --compare` destroyed a damaged journal

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** It replaced a journal whose anchors were damaged by one of 8 KiB, and printed `nothing is set aside`. The node then panicked at each start.

**Cause.** The tool opened the folder as a node does, which mends it in the belief that peers will refill it. It gave no size for a new journal.

**Fix.** The tool mends nothing, and whatever opening the folder would change stays in memory (`internal/cli/orphans/shadow.go`). It sets aside what lies before the damage, and exits with 1. A journal without a ring counts as damaged, so such a node starts again.

**Test.** `TestComparingAFolderChangesNoneOfItsFiles` and `TestAJournalWithoutARingIsDamaged`.

**Cost.** None.
