# Transactions across partitions passed no window

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** 2,000 connections each kept a script of 1 ms under way on one event. In 6 s some 2,700 got `UNKNOWN`, and none was refused as an overload. A backlog on one lent key ended in doubt too.

**Cause.** They started at once however many were waiting, and were sent however little time they had left.

**Fix.** Those of one home share a window, under the usual rules of overload. One that is unanswered with a sixteenth of its timeout left has its number skipped, and is refused. A petition leaves its lender's line after 0.5 s, and its home asks again only if it has not been skipped: loans for skipped ones had kept a key busy for seconds.

**Test.** `TestASurgeOfCrossingsLeavesNoneInDoubt`. The tester's load now has 6,961 served, and none in doubt.

**Cost.** A worker has about 256 under way for one home, where it had up to 512. One that could have committed in the last sixteenth of its timeout is refused.

## The window refused large ones

**Found by** an independent tester of this fix (a model).

**How it showed.** 250 clients each counted one event and set a cart of 100 KB. Some 15% got `UNAVAILABLE Overloaded`, at a load that had been served whole.

**Cause.** The window's limit of 256 lanes was written as 256 KiB, so three such transactions filled it.

**Fix.** It counts its requests for the lanes' sake. Its bytes grow with what is answered, up to the 16 MiB of other heavy requests.

**Test.** `TestLargeCrossingsOfOneHomeOverlap`.

**Cost.** More bytes can be under way for one home.

## A burst changed its home half-way

**Found by** the same test, which failed under 6 of 30 other seeds of its world.

**Cause.** A bare write's home is its first slot while that is cold, and the lowest once it is hot, which took 64 commands. By then the first home had 30 under way. The second began with a window of one, and the two homes were rivals for one key, so some took a second.

**A wrong guess** was that the first window is too narrow. [A wider one](../patches/wider-first-window-for-crossings.patch) still failed under 6 of 40 seeds, since it made more rivals. It also broke `TestOpenLoansDoNotCountOnTheSameRoom` under every seed.

**Fix.** A slot is hot after 8. The test then passed under all of 160 seeds, and under all of 40 with no change of home at all.

**Tests.** `TestABurstOnColdSlotsSoonHasItsLastHome` and `TestRandomKeysDoNotCrowdTheFirstPartitions`.

**Cost.** With random keys in only 1,024 slots, the lower half of those has 55% of the homes, where it had 50%. With 4,096 or more nothing changes.
