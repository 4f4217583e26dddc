# A limited user's patterns stalled other users

**Found by** a reading of the manual (by a model).

**How it showed.** One user had 4,000 patterns with several stars. Another's `PUBLISH` on a name of 2,000 bytes was refused, and its messages waited a second behind each event of the first one's long keys.

**Cause.** A hub matched every message against every pattern, on one thread, and only then asked who might hear it.

**Fix.** Where matching would take long, a hub leaves out the patterns whose users may not hear the message, and counts only the rest towards a refusal. A node's courier tells it the limits of its direct subscribers. If a key event would still take too long, the hub sends it unmatched, since every listener matches it again anyway.
A cap on a limited user's patterns would have been simpler, but it would refuse programs that work with v0.4.0.

**Tests.** `TestALimitedUsersPatternsCostOnlyTheMessagesThatItMayHear` and `TestSkimSearchesNoNameThatWouldTakeTooLong`. On real processes the `PUBLISH` is taken, and the wait fell from 0.97 s to 0.02 s, in one run each.

**Cost.** A listener with thousands of such patterns is sent long key events that it may not want. One of its direct subscribers that gains a prefix hears that once the other nodes have been told.

**What that left.** A node's direct subscribers shared its courier's matching. When both users subscribed straight to one node, the wait was still 1.3 s.

**The second fix.** A courier gives each user an account, and so a listener with its own queue of notices, as a gateway does. That needed no new rule for order: a subscriber still hears through one listener. Queues within one listener would have needed a place in each log for each queue.
On real processes on a crowded machine the wait fell from 6.7 s to 0.01 s, in one run each. `TestOneUsersPatternsKeepNoOthersMessageWaitingAtANode` guards it.

Each account has its own links, which stay. So a node opens at most 16, and further users share those in turn.
A user's first subscription at a node waits about two round trips more, for those links. `TestACrowdOfLimitedUsersPatternsHoldsUpNoMessage` timed that too, and its crowd no longer shared a listener. It now opens the links first, and takes its 80 users from one listener: without the fix that it guards, it takes 705 ms of 250.
