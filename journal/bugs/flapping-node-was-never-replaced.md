# A node that kept failing and returning was never replaced

**Found by** an independent tester of the fixes to the core (a model).

**How it showed.** One of five nodes lost its large packets to all the others. It was declared down and up about once a second, and 614 of 1,024 partitions stayed on two copies.

**Cause.** Each small report that got through ended its time of being down, so `rebuild-after` never ran out.

**Fix.** From its third failure in a row until it has stayed up for 10 s, a node counts as failing. After `rebuild-after` of that, spares stand in for it, as for a slow one.
It is still refilled when it can be, but that is not counted on. A new controller starts the count again.

**Test.** `TestHealingPolicy`.

**Cost.** The copies that are rebuilt.
