# Closed links made a crowd of a few clients

**Found by** the simulator: `transactions` seed 7220036 at c4f3c5a5 broke `P8 answered`.

**How it showed.** A transaction with watches had been held for 122 ms of a 200 ms timeout, and got `UNAVAILABLE Overloaded`. Its gateway had about ten clients. It changed nothing, and no answer was wrong.

**Cause.** A late write is refused only where a crowd has waited. From eight links on, a worker [multiplies its own line](../many-links.md) by the node's count of links. The cluster had four links to each node. But a node counted a link for 5 s after its last report, even once it had closed, so resets and a restart had doubled the count. The checker is right: there was no overload.

**Not fixed.** A node should forget a link when it closes.
