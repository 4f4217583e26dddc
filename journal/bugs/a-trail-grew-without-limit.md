# A trail grew without limit

**Found by** an independent tester (a model), in reading. The trail of a connection that pops [never breaks by itself](trails-broke-under-an-element.md), so whatever adds to it must see whether it is full. Commands and messages did. Two things did not: invalidations, while a `WATCH` or a slow reader keeps the trail from advancing, and a refused request that is dropped as it arrives. Both took shared memory outside `--buffer-limit`.

**Fix.** Both now break a full trail on which no element depends. **Test:** `TestATrailDoesNotGrowWithoutLimitByWhatIsPushedOrSkipped`.

**Tried and dropped:** holding invalidations back while an element depends on a full trail, as messages are. That would leave a cache stale behind a blocked pop.

**What is left.** So both still grow a trail while its client is owed an element, or is blocked with much input behind its pop.
