# A node that had been replaced under its own host name came back, and never stopped

**Found by** a review of [the fix for a replaced majority](replaced-majority-served-on.md) (by a model), and then shown on the real program.

**How it showed.** One of three nodes was paused, and an empty one took its name and advertised address, as when a pod is deleted by force. The original then woke.
The controller took each of the two in turn for a restart, and made about 90 maps in 15 s. Each dropped the new node or refilled it.

**Cause.** A process at the same address makes no claim, so nobody refused the original. That fix told it by its line of maps, but replacing a minority starts no new line.

**Fix.** A node remembers the last two boot ids under which each peer has dialled it. If the earlier one dials again, both are running, and the handshake says so.
The dialler then has that node call their address, and stops if the other process answers there. That covers a majority too, so the handshake no longer carries the line.

Asking whenever the listener's map has another boot id was rejected unbuilt: every restart would then triple its connections. Nor can the original call the address itself, since a pod's own name leads to itself.

**Tests.** `TestANodeThatIsReplacedAtItsOwnAddressStopsWhenItWakes`, `TestAMajorityThatIsReplacedAtItsOwnAddressesStopsWhenItWakes`.

**Cost and limits.** One optional field in the handshake. The original may cause a role change before it stops. If peers disagreed on where the name leads, [both processes could stop](both-twins-stopped.md).
