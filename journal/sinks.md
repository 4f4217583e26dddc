# A sink says what it has accepted, and a gateway client holds only a cursor

`baton follow | program` can learn only that a line has been read. And a consumer in any language but Go needed 40 lines before it handled a rollback, or shared a name.
Both are now thin layers over package `changes`, and both speak the JSON lines that `baton follow` already had, so there is one format to learn.

## Sinks

The saver of `baton follow` already asked its output "how far has the reader come?". A sink answers the same question, counted in lines, so positions, resets and signals are handled once.
One batch is in flight at a time. More would be quicker over a long round trip, but a failed batch could then be overtaken. To go faster, run more processes under the name.

These are the ways that we found, by reading the libraries' contracts, for a change to be skipped or to arrive late:

| Trap | What we do |
|---|---|
| Go's HTTP client follows a 302 with a `GET`. A login page then answers 200. | No redirect is followed. |
| franz-go fails a partition's buffered records together, but one that is produced just afterwards goes through, past the gap. | A batch is buffered whole before any of it is sent. |
| A record that the client finds too large fails alone. | Sizes are checked before anything is produced. |
| With Baton's key as the record's, a compacted topic would keep a hash's last patch and drop its put. | Records have no key, which such a topic refuses. |
| A process that has been retrying for minutes gets through at last, behind what its successor has sent. | Each try leaves out the partitions that it has lost. Lines carry the token, for the try that is already on its way. |
| That process, with nothing left to send, would poll, win a share back and stall again. | It sends empty batches until one is accepted. |
| A program prints a number while it is being debugged. | The acknowledgement is `ack N`, and other output is passed on. |

Neither Debian nor conda-forge has a Kafka broker, so the tests use franz-go's fake, which drops connections and moves leaders. Nothing has been run against Kafka itself.
To see that the fault test can fail, we made the sender count a batch as accepted before it sent it. All six sinks then showed a gap within the 18 s of one run.

## Stalls

Heartbeats come from a goroutine of their own, so a process that was stuck in its sink kept its partitions for ever. Progress now means a `Poll`, or a commit that has something to store.
We did not demand that commits advance, since a program may rightly commit seldom. A stalled process lets go only if another is there: alone, it would be given the same slow batch again and again.
The limit is a minute, because several processes whose batches all take longer can pass the same partitions round without ever committing.

## The gateway's command

| Design | Why not |
|---|---|
| `JOIN`, `READ` and `ACK`, with the state in the connection | Pools and silent reconnects, which stock clients have, would lose the state or acknowledge a batch whose reply was lost. |
| The positions inside the cursor, so that any gateway can commit them | Tens of kilobytes a call with 1,024 partitions, and the streams would still have to be reopened. |
| **A cursor that names a member and a batch** | It stands. A resend gets the same batch, so no client needs care. |

An acknowledgement is not committed at once. A batch at peak touches most partitions, so that would be a thousand writes for each call. `Acknowledge` commits four times a second, and a gateway that dies repeats that much.
