# A transaction that was sent again got `@14674` for its reply

**Found by** a tester who read 48c0cc8d against the code that uses its result. Random faults had missed it.

**How it showed.** A `MULTI` across partitions had a `PUBLISH` and a value of over 64 KiB. After a failover its client got `@` and a slot number in place of `EXEC`'s reply, and hung. The transaction never ran.

**Cause.** A home that hands a transaction to another stores a private reply, `@<slot>`. Since 48c0cc8d every repeat of an `EXEC` with a `PUBLISH` gets a receipt, and the home looked for a receipt before it looked for that mark.

**Fix.** The mark is looked for first. A gateway also answers `UNKNOWN`, and logs an error, for any reply that does not start as RESP does, since a node of e4f9a9eb can still send one. The successor of a crashed gateway closes such a connection.

**Test.** `TestATransactionThatIsSentAgainWhileItChoosesItsHomeGetsItsReply` and `TestAStoredReplyThatIsNotRESPNeverReachesAClient`. A quarter of the seeds of `transactions` now have a client that sends such transactions.
