# A very large pipeline deadlocked, and redis-py ran it four times

**Found by** a reading of other systems' reports.

**How it showed.** With 187 MiB of requests and as much of replies, the call failed after 249 s. An `INCR` at its head had run four times, and nothing was logged.

**Cause.** redis-py reads nothing until it has sent all. Commands wait once 8 MiB of replies are unread, and input is kept up to 128 MiB, so both sides waited. After a minute the connection was closed, and the client sent it all again.
A node did the same. So did a gateway whose `--buffer-limit` came first, and either if a pipeline simply took over a minute to arrive.

**Fix.** When no more input can be kept and the client has read nothing for a second, every command that has not started is refused. The refusals are only counted, so they take no memory, and their errors are made as the client reads.
That lasts until the client has been sent them all, and never ends inside a transaction. The minute now counts from the last input too, and a gateway logs both the refusal and the close.

Keeping all the replies, as Valkey does, would let one client take any amount of memory.

**Tests.** `TestAClientThatIsStuckInSendingGetsEveryReply`, `TestAPipelineThatOutgrowsTheBudgetGetsEveryReply`, `TestAPipelineMayTakeMinutesToArrive`.

**Cost.** A client that does read, but stalls for a second with 128 MiB waiting, gets errors where it would have been slowed.
Unread *replies* that take memory which others need [are dropped](shed-client-sent-its-writes-again.md).
