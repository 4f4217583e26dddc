# A log that nobody read turned one failure into the loss of all nodes

**Found by** an independent tester who read the code against what it relies on (a model).

**How it showed.** Five nodes logged to pipes whose reader had stalled or gone. One was killed. The other four hung, with `/healthz` at 200, or died of `SIGPIPE`. A gateway hung in the same way.

**Cause.** The control loop and the workers wrote their lines straight to standard error, before acting on what they had logged. Go ends a process whose standard error is a closed pipe.

**Fix.** Nodes and gateways log through a bounded queue, and ignore `SIGPIPE`. A thread waits up to 10 ms for its line, so that a crash loses none while the reader keeps up, and does not wait again until the queue has emptied. Lines past the bound are dropped and counted. A server that has failed exits even if its last message cannot be printed.

**Tests.** `TestAFailoverNeedsNoReaderOfTheLogs`, `TestALogThatIsNotReadDropsLinesAndCountsThem`.

**Cost.** A copy and a change of thread for each line, not measured. With a stalled reader, a stop takes a second longer.
