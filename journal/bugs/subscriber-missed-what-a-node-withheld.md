# A subscriber silently missed the messages that a node withheld

**Found by** an independent tester of the fixes to access (a model).

**How it showed.** A user gained a prefix, and the gateway was reloaded before the node. `SUBSCRIBE` was answered, and five messages never came. With a narrower user at the nodes, `MSET` was also applied in part, and `SCRIPT FLUSH` ran. A user who was removed only there got `UNAVAILABLE`, and its subscribers and pops stayed open and silent.

**Cause.** A gateway told its nodes what it granted, but never learned what they did.

**Fix.** A node pushes its grant to each confined link, before the map and at each reload. The gateway refuses a subscription that its source would withhold, and closes a subscriber before it would hear less. It refuses a command that every active would refuse, and closes the clients of a login that they all turn away.

Going by the narrowest node would be less code, but one node with an old users file would then stop that user on every partition.

**What remains.** A command that starts while a link is being made is checked only by the gateway's users and by the nodes that it reaches.

**Test.** `TestAChannelThatTheNodesWithholdIsRefused`, `TestASubscriberIsClosedWhenTheNodesBeginToWithholdItsMessages`, `TestACommandThatEveryNodeWouldRefuseIsRefusedWhole`, `TestAUserWhomTheNodesGrantNothingIsToldSo`.

**Cost.** One push for each link and reload. A node of v0.4.0 or earlier sends none, so the fix holds once the nodes run this release. A new user or password that only the gateway has gets `NOPERM`, where its commands used to wait for a timeout.
