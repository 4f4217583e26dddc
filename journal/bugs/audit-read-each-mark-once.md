# An archiver never noticed damage in an older mark

**Found by** an independent tester of the fixes to archives (a model).

**How it showed.** One byte of a mark was changed. Status went on showing fresh marks, none of which could be restored.

**Cause.** The audit remembered what each mark needs, and so never read one again.

**Fix.** Each round reads about a thousand of them again, in turn.

**Test.** `TestAnAuditFindsDamageInAMarkThatItHasReadBefore`.

**Cost.** That many more requests every ten minutes.
