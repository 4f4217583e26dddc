# `baton recover` could not reach a node at a new address

**Found by** an independent tester of the fixes to recovery (a model).

**How it showed.** Two of three nodes were dead, and an empty one was started for one of them on a new machine. `recover` dialled its old address, and then failed for want of a controller, every time.

**Cause.** Status took addresses from the map, which cannot change without a controller.

**Fix.** While there is none, each node gives its own addresses in its census, and status shows those.

**Test.** `TestRecoverReachesAnEmptyNodeAtANewAddress`.

**Cost.** One more field in a census.
