# A damaged partition number in the last batch blamed the wrong partition

**Found by** an independent tester of disks (a model).

**How it showed.** On a lone node, one bit flipped in the partition number of the last write. Another partition stopped, and the right one served without that write.

**Cause.** The list of a damaged last batch's partitions trusted the number in the very item whose checksum had failed. It trusted that item's length too, so a flip there hid the partitions of all the items behind it.

**Fix** (`storage/journal/doubt.go`). A bad item ends where the next whole one starts. If another number fits its checksum, that is its partition. Its own number is believed only if the fields on both sides of it, the length and the epoch, are sound. Otherwise every copy on the node is checked against its peers. None is cut back.

**Rejected.** Asking which copy's log the item continues. Partitions that opened together share a branch id, and often an index, so a flip inside a value would have stopped them all.

**Test.** This fix and its test gave way to [waiting for the next batch](damaged-last-batch.md) in 63a02ce3. The nearest now is `TestAJournalThatIsAloneNeverTakesASyncedBatchForTorn`.

**Cost and limits.** Damage to an item's length or epochs stops all of a lone node's partitions until `baton recover`, which gives up only that batch. Two separate faults, one in the number and one in the value, still blame the wrong partition.
