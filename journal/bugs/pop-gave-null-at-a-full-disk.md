# A blocking pop gave null while its list had elements

**Found by** the simulator: seed 108 of `sweeps`, under `P6 linearizable`.

**How it showed.** `BRPOPLPUSH` through a gateway met a full disk and a role change. It gave null, though its list had two elements throughout.

**Cause.** A write that lacks room and has been sent twice is emptied, to settle whether it ran. The pop took the empty reply to mean that it had found nothing, and so gave null at its timeout.

**Fix.** Only a write that ran shows that the list was empty. Otherwise the pop waits again, and gets `UNAVAILABLE` at the gateway's timeout.

**Test.** `TestAPopThatLacksRoomDoesNotCallItsListEmpty`.

**Cost.** None.
