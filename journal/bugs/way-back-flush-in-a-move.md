# A flush while Redis moved a slot left keys there

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Half of a slot had been migrated when Baton was flushed. Those 50 keys stayed, with exit 0.

**Cause.** Keys were looked for only on a slot's owner.

**Fix.** A deletion counts only if a survey after it finds no slot moving, and none moved. Otherwise the batch is tried again.

**Test.** `TestTheWayBackFlushesASlotThatIsMoving`.

**Cost.** One survey for each flush or snapshot.
