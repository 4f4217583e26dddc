# Repeated gaps pile up sets of snapshots

**Found by** an independent tester of the fixes to the tools (a model).

**How it shows.** Six gaps, each before its new set was whole, left seven sets. 50838410 stayed at three.

**Cause.** The pruner deletes only below what the oldest kept mark needs, and with no new whole mark that never moves. Its guess at which sets were abandoned is gone, since that [deleted kept moments](leftover-plan-pruned-kept-snapshots.md).

**No fix has been tried.** One must make sure that no other archiver has completed the set, or is about to.

**Test.** `e2e/known/archive/gaps_pile_up_snapshots.py` is expected to fail.
