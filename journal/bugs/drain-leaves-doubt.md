# SIGTERM of a gateway cut pipelines, and lost replies

**Found by** independent testers of the gateway and of stock clients (models).

**How it showed.** In three ways. redis-py and go-redis applied a pipeline's first write twice. A connection with a leftover `WATCH` was closed in the middle of a write. And a client that was behind in reading lost its last replies to a reset.

**Cause.** A drain stopped at the next command, even within a pipeline that had begun, and those clients send all of it again. A watch counted as a transaction with no time limit, until the gateway stopped. A socket was closed while the kernel still held replies, which the client's next byte destroys.

**Fix.** A connection stops reading when its input is empty and it has sent nothing for 50 ms. Its last replies are held for that pause, so that a busy client has one. A transaction gets one timeout, and a pipeline 5 s more. The socket is closed once the client's machine has acknowledged every reply. Shutting only the sending side was not chosen: an idle pool never closes its end, so every drain would take the whole 5 s.

**Test.** `TestADrainCutsNoPipeline`, `TestADrainAnswersEveryWriteOfAClientWithALeftoverWatch` and `TestADrainDeliversRepliesThatAreOnTheirWay`. `TestDrainingAnswersWhatHasBegun` required that a command sent 10 ms after another be dropped, which is the cut itself. It sends that command after the pause, and requires the same.

**Cost.** A drain takes 50 ms with ordinary clients, and a timeout and 250 ms with one that never pauses. With a stuck one it takes up to two timeouts and 10 s. A pipeline with a gap of over 50 ms, or over 5 s of work left after the timeout, is still cut: nothing in the protocol marks its end.
