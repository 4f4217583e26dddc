# Damage to the journal costs only the partitions that it hit

In format 1, one checksum covered a batch. A bad batch hid which partitions it held, so every copy on the node counted as damaged. One flipped bit in each of three journals then took all partitions down,
though each record was whole twice.

| Option | Why it lost, by reasoning; only the last was built |
|---|---|
| A bitmap of partitions in each batch's header | A busy batch has 400 partitions of 1,024. Three flipped bits would still cost a third of them two copies. |
| A checksum for each entry, alone | A bad entry header hides both its partition and where the next entry starts. A zeroed block hides a whole small batch. |
| A list of the entries at the start of their own batch | The same zeroed block takes the list too. |
| **A checksum for each entry, and the list in the next batch** | Chosen. It costs 14 bytes an entry. |

A flipped bit now costs at most one partition, and none if it is in a header. A lost block costs those whose entries were in it. Two bad batches in a row still condemn the whole journal.

The last batch has no successor, so damage to it [can look like a torn write](bugs/damaged-last-batch.md). A journal that goes quiet therefore writes an empty batch, within about two seconds.

**A wrong guess:** we took any header that claimed a later lap as proof that the ring had been overwritten. A test that flips a bit in one place after another found the one that makes a batch claim just that. Such a claim now needs its checksum.
