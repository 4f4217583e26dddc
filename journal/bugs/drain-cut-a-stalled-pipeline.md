# SIGTERM of a gateway cut a pipeline that had stalled for one lost packet

**Found by** an independent tester of leads and known bugs (a model).

**How it showed.** redis-py's pipeline of 500 `INCR`s stalled for 250 ms while its gateway stopped. It sent all of them again to another, and 169 ran twice.

**Cause.** A drain took [50 ms of silence](drain-leaves-doubt.md) for a pipeline's end. TCP takes 200 ms and a round trip to resend a packet.

**Fix.** It waits for 500 ms of silence.

**Test.** `TestADrainOutwaitsAPacketThatIsResent`. `TestDrainingAnswersWhatHasBegun` and `TestADrainAnswersWaitersAtOnce` let the longer pause pass first, and require the same.

**Cost.** At a stop, a busy client's replies are held for 500 ms twice, and the ports are closed for that much longer. A handover holds those of a TLS connection once.

**What is left.** A longer stall is still taken for the end, and a stop cannot wait for a pipeline without limit. Nothing in the protocol marks a pipeline's end, and a longer hold would pass clients' timeouts. `TestKnownIssueADrainCutsAPipelineThatStallsForLong` shows it.

**The first form held replies too long,** as an independent tester (a model) showed: for 500 ms under a shorter `--timeout`, and for 2.8 s on a connection that kept sending `PING`. The pause is now under the timeout, and no reply is held past its own timeout, or for over two pauses. `TestAStopHoldsNoReplyPastTheTimeout` guards it.
