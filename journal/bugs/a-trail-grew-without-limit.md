# A trail grew without limit

**Found by** an independent tester (a model), in reading. The trail of a connection that pops [never breaks by itself](trails-broke-under-an-element.md), so whatever adds to it must see whether it is full. Commands and messages did. Two things did not: invalidations, while a `WATCH` or a slow reader keeps the trail from advancing, and a refused request that is dropped as it arrives. Both took shared memory outside `--buffer-limit`.

**Fix.** Both now break a full trail on which no element depends. **Test:** `TestATrailDoesNotGrowWithoutLimitByWhatIsPushedOrSkipped`.

**Tried and dropped:** holding invalidations back while an element depends on a full trail, as messages are. That would leave a cache stale behind a blocked pop.

**What that left.** Both still grew a trail while its client was owed an element, or was blocked with much input behind its pop.

- A refused request now ends the input of a full trail that guards an element. A crash then closes the connection, once it has had its elements. Otherwise the trail is broken and begun anew as soon as it has.
- A blocked pop's trail begins anew whenever it has logged more than the input behind it.

**Tests.** Those in `gateway/trailing_growth_test.go`, which failed without these. Neither was run on real processes.

A reader that is too slow for its output ever to run dry could not be made to grow a trail, since its waiting invalidations become one null. They are still logged while a pop's try is in flight, for as long as an outage holds that up.
