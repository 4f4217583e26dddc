# Any cut of over 0.6 s cost 1.5 s, and now and then a gateway's timeout

**Found by** a reading of the journal (by a model), and then shown on real processes with dropped packets.

**How it showed.** After cuts of every link for 0.9 to 1.4 s, the slowest call took 1.52 to 1.67 s in each of 20 tries. Earlier, 1 cut of 53 had given errors.

**Cause.** TCP resends after about 0.2, 0.6 and 1.5 s, and connections were replaced only after 1.5 s. That left under 0.3 s of the timeout for an election, and for any failover of a node that was heard last. The simulator hid this, since it resent within 0.2 s of a heal.

**Fix.** Control connections, replication links and gateways' links are dialled anew once they are silent and the kernel has resent twice in vain (`Socket.Stuck`). The simulator's calm backs off as Linux does.

A shorter limit on silence was rejected, since it would drop the links of nodes that are only busy. So was `TCP_USER_TIMEOUT`, which also fires when a reader holds back. The count of resends rises only if packets are lost. macOS keeps the limit of 1.5 s.

**Test.** `TestACutCostsLittleMoreThanItLasts`. In 17 real cuts of 0.63 to 1.38 s, the slowest call took at most 0.09 s more than the cut, or 0.92 s for the shortest. With every fault of the calm a cut of 1.4 s, 600 seeds passed.

**Cost.** A system call every 50 ms on a link whose answer is overdue. A cut that ends just as one side's resend gets through can still leave the other side's to TCP.
