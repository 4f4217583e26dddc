# Transactions across partitions took a lender's nodes to several times their memory limit

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** Under limits of 64 MiB, a script's `RENAME`s left 203 MiB on the lender's nodes, and 100 `COPY`s at once left 349.

**Cause.** A return cannot be refused. The lender judged a loan only by the kinds of its commands, and reserved nothing, so every open loan counted on the same room.

**Fix.** A loan reserves the memory for its return, which counts as used until the loan ends (`across/room.go`). The home weighs the borrowed keys. If they gain over 32 KiB, or anything at all far past the limit, it undoes the job and asks for that room in a new attempt. A script may add nothing to a partition that is at its limit on disk or history.

**Tests.** `TestOpenLoansDoNotCountOnTheSameRoom`, which pauses the home so that all the loans overlap, `TestSmallGainsAddUpFarPastTheLimit`, `TestAScriptMovesNothingBetweenPartitionsWhoseDisksAreFull` and `TestNoCommandAddsToANodeThatIsFarPastItsLimit`.

**Cost.** A transaction that adds over 32 KiB to borrowed values runs twice, and borrows twice. The request for room is a new kind of message. A lender of v0.4.0 calls it malformed, and is then asked as for a write that adds data, with nothing reserved.

Reservations are not logged, so a new active has none for the loans that it finds open. They are kept on the lender's active, so actives on different nodes can each count on the room of a replica that they share.
