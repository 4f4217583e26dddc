# The pulse was lost at a second address, and across versions of IP

**Found by** an independent tester of what Baton assumes of the outside (a model).

**How it showed.** A node was failed over whenever it was 0.7 s late, where its pulse should have kept its roles for 1.2 s. One such node advertised its machine's second address behind a firewall. Another listened on IPv6 among nodes on IPv4.

**Cause.** A wildcard socket answered from the machine's first address, which the firewall did not take for a reply. And the asking socket was bound to the node's own address, so it could not send to the other version.

**Fix.** The answer goes from the address that was asked (`IP_PKTINFO`, `IPV6_RECVPKTINFO`). A second asking socket is opened for the first peer of the other version, so a node on loopback still opens no port to the outside.

**Test.** `TestAPulseAnswersFromTheAddressThatWasAsked`, `TestAPulseIsAskedAcrossVersionsOfIP`.

**Cost.** One more socket in a mixed cluster.
