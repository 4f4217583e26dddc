# A recovered home dropped the messages that had waited for it

**Found by** an independent tester of earlier leads (a model). A transaction published to a channel whose home was out. After `baton recover` it was acknowledged, and nobody heard the message.

**Cause.** A recovery may lose a home's stamps, so the home took all mail from before its fence for repeats, also mail that had never been sent.

**Fix.** A message that has not been sent waits while its home has no live member, and gets its fence when it first leaves. That needs its own partition to be in the epoch that logged it, so that nobody else can have sent it. The home remembers what it has dropped, in case a deposed active's sending comes later.

**Tests.** `TestAMessageThatWaitsOutAForcedRecoveryIsPublished`, `TestMailThatARecoveredHomeHasDroppedStaysDropped`.

**Cost.** After an outage of a whole set, such a message can leave 64 ms later.

**What is left.** A message is still dropped if it was on its way when the home failed, or its own partition has had a role change since. The lost log may have published it, and nothing that survives says so. Taking all old mail was tried: it repeats acknowledged messages behind later ones, as the planted bug `recovered-home-takes-old-mail` does. `TestKnownIssueARecoveryDropsAMessageThatWasOnItsWay` shows the limit.

A promotion has no mail that is provably unsent. Take a message that is in an outbox at the mark. In one run the primary then publishes it, and in another it fails first. The standby has the same logs in both, and must not repeat it in the first.
