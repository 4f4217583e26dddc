# A gateway that started took any cluster at its addresses

**Found by** a tester of restores and retired addresses.

**How it showed.** The nodes' addresses had passed to another cluster. A gateway that started then served that one, since it keeps no files.

**Fix.** `--cluster ID`. Until the gateway has a cluster, any other counts as an address that did not answer. The id may be the history's, which a restore keeps, so the flag needs no change after one. From then on the usual rules hold.

**Test.** `TestAGatewayThatIsGivenItsClusterStartsWithNoOther`.
