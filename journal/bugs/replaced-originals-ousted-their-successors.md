# Replaced nodes that started at new addresses ousted their successors

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two of three nodes died, and were replaced and recovered. Later the originals started at new addresses, and could not reach the others for 5 s. They never stopped.
At a plain restart of the third node, that took their word. The successors exited, or status said healthy with every write since the recovery gone.

**Cause.** The originals were a majority, so each could claim its address. Its claim had the same number as its successor's, and the addresses broke the tie. Only a node with a controller contests a claim.

**Fix.** A new line leaps past the old one's indexes and epochs, and now past its claims too. Each voter that is up in a recovered line claims its own address under the line's number, and a move in that line goes higher.

Ignoring claims that come from an earlier line was rejected unbuilt: a node that only missed the recovery must still be able to move, and one that is loading does not know its own line.

**Test.** `TestAReplacedMajorityThatStartsAtNewAddressesOustsNobody`.

**Cost and limits.** After a new line, the address book has a claim for each voter. An original that has learnt of the new line, and is then started where a majority finds its successor gone, takes its place as any old disk would. The originals [no longer count](replaced-originals-witnessed-for-each-other.md) towards that majority.
