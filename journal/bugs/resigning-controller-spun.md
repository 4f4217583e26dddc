# A controller that had resigned spun, and flooded its log

**Found by** a developer, in one run on a busy machine.

**How it showed.** A node logged "node is much slower than its peers" 23,090 times in 0.4 s.

**Cause,** from the code, since that run was not repeated. A slow controller resigns, and Raft drops proposals until its successor takes over. Even a dropped proposal woke the agent, which at once decided, logged and proposed the same again.

**Fix.** Only a proposal that is taken wakes the agent. The line can still repeat at each heartbeat or report meanwhile.

**Test.** `TestAProposalThatIsDroppedWakesNobody`.

**Cost.** None.
