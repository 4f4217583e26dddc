# Clients that had gone stayed in the gateway

**Found by** a tester (a model), with a build that logged every client which had had nothing written for 10 s, under clients that hang up with commands unanswered.

**How it showed.** A few in each minute stayed with unsent replies, although no socket was full. One that was owed the reply to a write has no limit, so it kept its descriptor and memory for good.

**Cause.** A write that failed also marked its socket as full. A worker writes early and ignores the error, since that "will come again" when the client is finished. But a full socket is not written, and a reset one has no more events.

**Fix.** A failed write leaves the socket not full, so the next one fails too.

**Test.** `TestAWriteToAPeerThatHasGoneKeepsFailing`.

**A wrong guess.** That build was made to find a hang: twice, a transaction across slots had no reply 40 s after it was sent. But the load's limit was for a whole pipeline of up to 250 of them. On starved cores such pipelines took 26 s and more, with each reply in its turn.
