# Too many topics on a node broke gateways' links without end

**Found by** an independent tester of long runs (a model).

**How it showed.** Sixteen subscribers of 4,000 patterns each made links break 270 times in 10 s, and other clients' transactions null.

**Cause.** Past 256 MiB of topics a node closed its greediest listener. That was a gateway's shared link, which came back with the same topics and pushed out the next.

**Fix.** The node asks its greediest listeners to drop the excess, and a gateway closes the subscribers that have the most. A listener is closed only if it ignores that for 2 s, or the topics reach 320 MiB. At first links still broke: dropping each pattern copied the list of all of them, which stopped a worker for seconds. That list is now swept when an eighth of it is dead.

**Test.** `TestTooManyTopicsOnANodeCostASubscriberAndNoLink`. `TestANodeClosesItsGreediestListenerWhenAllHaveTooManyTopics` expects the warnings before the same close.

**Cost.** Listeners have one more push, `crowded`. Topics may take a quarter more for a moment.
