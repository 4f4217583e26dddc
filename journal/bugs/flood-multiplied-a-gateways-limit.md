# A flood took a gateway to many times its `--buffer-limit`

**Found by** a reading of the manual, and floods on real processes (by a model).

**How it showed.** With a limit of 128 MiB, floods of `GET`s and `SET`s of 1 to 12 MiB took it to between 366 and 505 MiB. One of 60 clients that asked for the same 12 MiB took it to 1,551.

**Cause.** Nothing bounded the garbage, which grew with the heap. And a reply that reads shared was copied for all their clients before any was charged.

**Fix.** The collector is given a limit of `--buffer-limit` and 88 MiB, which gives way to what is live, as on a node. A client is charged for a long reply at once. The same floods now reach 210 to 238 MiB, and the last 364.

**Test.** `TestAFloodsGarbageDoesNotMultiplyAGatewaysLimit` and `TestALongReplyIsNotCopiedForAllWhoShareItAtOnce`.

**Cost.** The collector runs more often near the limit. That was not timed.
