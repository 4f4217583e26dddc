# Adding an op without breaking consumers

A 10-byte `APPEND` to a 1 MiB string journalled 1 MiB on every copy. Logging only the ten bytes is easy. But every existing consumer expects a `put`
of the whole string as it was at that sequence, and nothing keeps that. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| End the stream | Every consumer of an application that appends would stop at the upgrade. |
| Send the present value, or skip changes that later ones supersede | The stream would show a state that never was, or lack a saved write. |
| Log whole strings while such a consumer is connected | One old consumer brings the cost back, and after a failover the new active writes before it reconnects. |
| Keep each string in the stream | Memory for every long key and every consumer. Bitmaps later needed [a bounded form of it](seat-maps.md#bitmaps). |
| Work the string out from the log | Chosen. Only the consumer that needs it pays. |

An overwrite also holds the bytes that it replaced, which is nothing for an `APPEND`. So it can be played backwards from the string in memory, which is quick for a consumer that keeps up.
That fails once the key has been deleted or replaced, so the snapshot and any earlier `put` serve too, played forwards. What is left is a change older than the snapshot,
whose `put` is trimmed and whose key has been replaced since. The stream then ends.

An end alone would not do. The released consumer package opens a stream again after an end that it does not know, and would do so for ever. It stops at an error, so the second `OPEN` gets one.

The op has its own name, and is no `patch` of a string, so that a program which reads `Value` as the whole string cannot meet one by mistake.

## In the store

Undo by keeping the old entry would have been a new way to run out of memory. Unsaved writes are limited by the size of their records, which had included the string.
With small records, 4,096 pipelined appends would pin 4 GiB. So the string changes in place, and undo plays the change backwards.
For the same reason a write far past the end is still logged whole: twenty bytes of records must not make 16 MiB.
