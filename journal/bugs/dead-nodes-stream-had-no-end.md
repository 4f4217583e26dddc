# A stream whose node was killed ended with no event

**Found by** a comparison of the manual with the brief (by a model).

**How it showed.** The Go package gave a `KindEnd` when the map took a stream from a connected node, but none if the connection had broken first. No change was missed.

**Cause.** Only a stream that still had its link was told of the move.

**Fix.** A stream that opens in another epoch, and has had no end, first gets `epoch-changed`. So the package, `baton follow` and `CHANGES.CONSUME` state a reason for every role change. A client of the bare commands still sees only its connection break.

**Test.** `TestAStreamWhoseNodeDiedEndsWithAReason`.

**Cost.** One more line for each partition of a node that dies.
