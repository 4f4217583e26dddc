# `INFO` counted keys several times when a controller came back

**Found by** an independent tester of the gateway (a model).

**How it showed.** Four of eight nodes were frozen for 20 s. For a second after they thawed, a gateway's `INFO` gave 796 keys for 200.

**Cause.** With no controller, voters subscribe to each other. The new controller's first round asked each voter, and each also added up its subscribers.

**Fix.** The question lists the voters that are asked, and none of them adds another.

**Test.** `TestNoNodeIsCountedTwiceWhenAControllerReturns`.

**Cost and limits.** Up to 101 ids in each question. A node that is not asked, and has just changed its upstream, can still be in one round twice.
