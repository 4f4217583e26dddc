# Processes that were cut off from one node finished no snapshot from the others

**Found by** an independent tester of the clients (a model). It came with the fix for a share that was out of its owner's reach.

**How it showed.** Two processes of a name could not reach one node. A partition on another node had a snapshot that took 27 s, and it was begun eight times in 120 s.

**Cause.** A process steps aside again when one that may have taken its share leaves the list. It cannot tell a stall from that one's own stepping aside, so they took turns every 12 s.

**Fix.** A repeat waits for the process's snapshots, and twice as long each time. At first a turn was forgotten after ten minutes, so a longer snapshot still began again. Now it is remembered for as long as a snapshot holds the next back.

**Test.** `TestAProcessStepsAsideEverMoreRarelyAndNotAgainDuringASnapshot`, `TestNoRepeatCutsALongSnapshotShort`.

**Cost.** After several turns, a share whose taker has stalled can wait 320 s, or until a snapshot has ended.
