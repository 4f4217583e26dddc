# A killed or revoked subscriber of a gateway went on hearing messages

**Found by** independent testers of the gateway and of the limits (models).

**How it showed.** A subscriber that had sent a malformed line, or one `PING` while it was behind, outlasted `CLIENT KILL` and the removal of its user, for as long as messages came every 250 ms.

**Cause.** A closing connection lingers until it has been quiet, and each message that it was sent renewed that.

**Fix.** Its subscriptions end at the moment when it stops being allowed to start commands.

**Test.** `TestAKilledSubscriberHearsNothingMore`.

**Cost.** None.
