# A failed `SUBSCRIBE` closed its subscriber

P9 says that a gateway's subscriber outlasts a restart of all nodes. One that was adding a busy channel when the outage began was closed, and so lost its other subscriptions. It was never left with a gap.

**Cause.** A channel's first messages can come before its `SUBSCRIBE` is answered, and wait in the mailbox among those of the other channels. When the command timed out they could not be given, and the mailbox had no way to take them back.

**Fix.** The subscriber notes which they are, and takes back just those.

**Found** by 40 subscribers that kept one channel and changed others, through three outages: one was closed. An [earlier check](../promises-under-faults.md) had guessed this cause for four closed subscribers. `TestAFailedSubscriptionLeavesTheOthersWhole` begins the outage at ten points, and failed at four. Its first version passed, since the messages come early only if another subscriber has that channel, or the command waits for several nodes.
