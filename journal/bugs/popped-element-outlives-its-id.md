# A pop lost its element if its gateway was cut off for ten minutes

**Found by** an independent tester of long runs (a model).

**How it showed.** A gateway was cut off between a pop and its reply, for 675 s. Its client got `UNKNOWN`, and the list was empty.

**Cause.** A partition drops an id that has been idle for ten minutes, with its stored replies.

**Fix.** An id whose stored replies include a string or an array lasts for a day. A gateway follows such a reply with an empty write after a minute, which frees it, so only the ids of gateways that are dead or cut off stay. At a limit of memory or disk they go after ten minutes as before.

**Test.** `TestAPoppedElementOutlastsALongCut`.

**Cost.** One small record after a partition's last such write. A cut of over a day still loses the element: nothing tells a node whether a gateway is dead.

**What is left.** An element is also lost if its gateway dies between the pop and the reply, which `TestKnownIssueAnElementIsLostWithItsGateway` shows. No node can mend that. Take two runs in which the gateway dies just before it writes the reply, and just after.
The nodes see the same in both, so they either lose the element in the first, or give it out twice in the second. A gateway that is cut off looks like a dead one, and the replies of those cannot be kept for ever.
