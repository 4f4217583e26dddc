# A node's `ASK` could end an ioredis application

**Found by** a developer (a model), while trying a cure for [another bug](ioredis-reorders-by-a-node-without-slots.md). It was never released.

**How it showed.** A partition was down, and then its active was killed too. The Node.js process exited with an unhandled "Connection is closed", with ioredis 5.11 and 6.2. At 70cda98 it lived.

**Cause.** ioredis [got `ASK` in an outage](ioredis-resent-out-of-order.md). It then sends an `ASKING` whose promise nobody handles. While the node paused, those waited behind other commands, and failed when the connection closed.

**Fix.** No ioredis gets `ASK`. Version 5 gets `MOVED` to the same node, which it follows in order and without `ASKING`. Version 6 answers that by replacing its connection, with the commands and subscriptions on it, so it gets the real error. A nameless one passed for go-redis by its `hello`, and is told apart by the `info` that follows.

**Test.** This fix and its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAnOutageGivesNoErrorThatClientsResend`.

**Cost.** ioredis 6 can reorder the commands that meet an outage, as at 70cda98, and as it does whenever a connection is lost.
