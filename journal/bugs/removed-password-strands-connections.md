# After a password was rotated, a gateway's older connections failed for good

**Found by** independent testers of the gateway and of the limits (models).

**How it showed.** The old password was removed as the manual says, and later a node restarted. Connections that had logged in with it got `UNAVAILABLE` for ever, and subscribers heard nothing, while `PING` was answered. The log never said why.

**Cause.** Their links log in with the client's own password, and were dialled with it for ever.

**Fix.** When a login whose password the gateway no longer takes loses a link, or is refused one, its connections are drained as on SIGTERM, so that pools log in again. Moving them to another login of the same user would let a leaked password outlive its removal. A refused login is logged.

**Test.** `TestConnectionsOfARemovedPasswordAreClosedWhenTheyLoseALink`.

**Cost.** None. Such connections are closed once.
