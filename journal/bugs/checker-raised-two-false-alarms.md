# The checker blamed a late packet's `UNKNOWN`, and took a forwarded write for a second active

**Found by** new seeds of the simulator: `gateway` 8400247 and `sweeps` 8400194, at eb9cd505. The servers were right in both.

**`P8 cause`.** A link was delayed for 0.25 s, by nearly 2 s. The record ended the fault when the delay was lifted, while its packets still held the connection up. The simulator now records it until the last of those arrives. The rule is unchanged.

**`P4 one active`.** A lone script came to an active, where it logged nothing, and its reply waited for a lease. The partition then lost its majority. With no active to name, the node handed the script to its forwarder, and the next active ran it. P4 allows that, but the checker took the reply as proof that the first node had served the new branch.
It now takes a lone write as such proof only if it was sent after the branch was first seen. Any other reply of that node on that branch still counts.

**Tests.** Two of the checker's written cases: "another node takes a write" and "it had it before the branch".
