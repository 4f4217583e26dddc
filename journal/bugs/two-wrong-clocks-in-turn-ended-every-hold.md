# One wrong clock before a power cut, and another after it, ended every hold

**Found by** an independent tester of the fixes to clocks (a model).

**How it showed.** One of three clocks was a day behind, and was right after a power cut. Another was then a day ahead. A hold of an hour was gone, though the median of the clocks had been right throughout.

**Cause.** Each node adds its saved distance from its wall clock to that clock's present time. The first node's distance was a day out, and so was the second's clock. Their two answers outvoted the third.

**Fix.** The median of the wall clocks and that of the distances are also taken apart, and the clock starts at most a second after their sum. A node whose machine has counted the stop too long takes the same off its earlier actives' clocks.

**Test.** `TestOneWrongClockBeforeAPowerCutAndAnotherAfterItEndNoHold`. All 12 runs fail without the fix.

**Cost.** If two of three clocks are behind after a stop, and one of them was not before, the stop may not count, and keys live longer by it.
