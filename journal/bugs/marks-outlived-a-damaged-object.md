# Marks were reported over a damaged snapshot or bundle

**Found by** an independent tester of the fixes to the tools (a model), as a gap in the audit for deleted objects.

**How it showed.** After a byte of an older object changed, no new mark could be restored until the next set of snapshots.

**Cause.** The audit only listed the objects.

**Fix.** Each round also reads about 64 MiB of them, in turn, and checks their digests. Damage then makes a gap, and new snapshots.

**Test.** `TestAnArchiveFindsThatAnOlderObjectIsDamaged`.

**Cost.** An archiver reads up to about 9 GiB a day from its store, and more if `--keep` is under 40 minutes.

**What remains.** An object can be lost just after any check, so some window must stay. To close it for damage, every mark would have to read all that it needs. `e2e/known/archive/marks_outlive_a_damaged_snapshot.py` shows it.
