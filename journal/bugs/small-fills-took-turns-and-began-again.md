# Small fills took turns on one connection, and began again after a checkpoint

**Found by** `TestANodeThatKeepsFreezingLosesItsRolesUnderOverload`, which failed on 7 of 16 seeds.

**How it showed.** A node with 39 small copies, 60 ms from its peers, took up to 3.6 s to get them back. The cluster was healthy after 5 s to over 6, against a limit of 6.

**Causes.**

1. A node has eight fillers, and the first sources to have work took four and two of them. A filler started only when work was added, so the other sources did all of theirs with one, while the rest had ended.
2. A fill ends once the remaining records are in the active's memory, and the link takes over a round trip later. A checkpoint in between freed them, so the copy needed another fill, from the back of the queue. One copy needed five.

**Wrong guess.** The last thing in the log was handing the actives back, so that was put off until 2 s after the last fill. It gained nothing: 4 of 32 seeds failed, with the first cause mended. A trace of each copy's conversation then showed the second.

**Fix.** A filler that ends gives its place to the source with the most work for each filler (`passOnPlace`). One checkpoint spares the records that a fill has left to the link, if the copy's log holds at most 1 MiB (`evictable`).

| Healthy after, in simulated seconds | Seeds | |
|---|--:|---|
| Before | 16 | 5.0 to over 6 |
| The first fix alone | 12 | 4.8 to 5.6 |
| Both | 24 | 4.3 to 5.1 |

**Test.** That one, unchanged, and `TestOneCheckpointSparesTheRecordsThatAFillHasLeftToTheLink`.

**Cost.** Up to 1 MiB for each copy whose fill has just ended, until its next checkpoint.
