# A new refusal did not linger if its pipeline had also met an old one

**Found by** an independent tester of clients (a model).

**How it showed.** A pipeline got a lingering refusal on one partition, and a new one on another. Its late part then ran on the second, ahead of the refused command.

**Cause.** A repeated refusal must not begin to linger anew, or a client that resends nothing would starve. That was decided once for the whole pipeline.

**Fix.** It is decided for each partition. A write that is refused only for being behind a repeat still does not linger, since two partitions would keep each other's refusals going.

**Test.** This fix and its test gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAPipelineThatIsWrittenInPiecesKeepsItsOrderAtAMove`.

**Cost.** None.
