# A majority that had been replaced went on serving

**Found by** an independent tester of the core (a model).

**How it showed.** Two of three nodes were paused, or out of the operator's reach. Empty nodes were started under their names, and `baton recover` was run, as the manual says.
A minute after the fault had ended, both halves had a controller and acknowledged writes to the same key.

**Cause.** A replaced process was expected to lose its controller, ask around, and so learn of the claim against it. A majority keeps its controller.
And a node with a controller ignores claims against nodes that its map has up, since a stray copy of a folder might make one.

**Fix.** A process that is refused for having been replaced asks the node that refused it. The answer says in which line of maps that node is, and claims from a later line are believed. The process then stops.

Another independent tester (a model) replaced the nodes under the same host names. That makes no claim, so nobody refused the originals.
[A peer that both processes dial](replaced-node-came-back.md) now gives that away.

**Tests.** `TestAReplacedMajorityStopsWhenItWakes`, `TestAMajorityThatIsReplacedAtItsOwnAddressesStopsWhenItWakes`.

**Cost and limits.** One more field in that answer. The old majority acknowledges writes until it reaches a node that both sides have, and those are lost.
Empty voters start a line by themselves, so the originals also exit if the operator abandons the replacement, and every partition then waits for `baton recover`.
Copies of most folders start no new line, so they are still [not told from the originals](limit-clones-and-lone-disks.md).
