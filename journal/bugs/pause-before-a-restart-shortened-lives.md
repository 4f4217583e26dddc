# A pause shortly before a restart shortened lifetimes

**Found by** the simulator, with seed 424 of `transactions` at d9d2e6b1.

**How it showed.** A partition's only node was paused for 660 ms with its clock stopped, set a key half a second later, and crashed. After its restart the key expired early.

**Cause.** The node's saved readings of other nodes' stopwatches were from before the pause. So the peers counted the pause as part of the stop, and outvoted the machine's own count, which was right.

**Fix.** A peer's least count is lowered by as much as the saved steady clock was behind the wall clock.

**Test.** `TestARestartSoonAfterAPauseThatStoppedTheClockShortensNoLife`.

**Cost.** If a machine's count of a stop is too short, peers correct it by that much less, so lives are longer.
