# Writes that were answered `UNAVAILABLE` ran

**Found by** a tester (a model), on real processes, with pipelines of writes and `PUBLISH` behind long scripts. It needs no fault, and no release had it.

**How it showed.** Elements were in a list although their pushes had been refused. In other runs the gateway never reached that partition again.

**Cause.** After a node had handed writes back, the gateway refused those that were nearly out of time, one by one, knowing that none had a number. But answering a write frees the `PUBLISH` behind it, and adding that to the queue sent the whole queue.
So the rest were numbered and sent, and then refused. If the node handed those back too, their numbers stayed unused, and every later write was out of turn.

**Fix.** A queue sends nothing while it is refusing. The one other loop that fails writes without looking at their numbers again, for a client that does not read, now withdraws them all first.

**Tests.** `TestAMessageBehindARefusedWriteSendsNoOtherRefusedWrite`, and `TestAPopThatIsRefusedForLackOfMemoryTakesNothing` for the second loop, which lost an element.

**Cost.** One test of a flag for each request, which was not timed.

The message itself [can now be refused too](messages-passed-no-window.md).
