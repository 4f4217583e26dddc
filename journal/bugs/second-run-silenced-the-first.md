# A second `follow` on a position file made the sink ignore the first, which saved on

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** The same command was started twice, and the second stopped after 1.5 s. The sink had seen a higher token, and ignored the first run from then on. That went on saving positions, so the sink lacked 100 of 260 keys for good.

**Cause.** A name refuses a deposed owner's commit. A file did not.

**Fix.** The file has each partition's last token. A run that finds a higher one saves nothing, and exits with an error. A starting run also refuses to write over a position that was taken back since it read the file. Refusing the second run by a lock would have let a frozen run keep its successor out.

**Test.** `TestARunSavesNoPositionOfAPartitionThatALaterRunHasTaken`, `TestARunDoesNotBringBackAPositionThatWasTakenBackAsItStarted`.

**Cost.** A line for each partition in the file. Earlier releases ignore those and drop them, and a tester of this fix (a model) lost the same keys that way. So a run also exits if its entries are gone and the token is higher, even if the other run follows other partitions (`TestARunSavesNothingOnceALaterRunHasDroppedTheOwners`).
