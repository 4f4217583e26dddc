# A `REDIRECT` found a stranger on another gateway

**Found by** an independent tester of other systems' reports (a model).

**How it showed.** Behind a load balancer, an application's listener and reader reached different gateways. The `REDIRECT` got `OK`, the cache stayed stale, and another application got the invalidations.

**Cause.** Every gateway numbered its connections from 1. `CLIENT KILL ID` could hit a stranger in the same way.

**Fix.** A gateway's first id is random, below 2^50. Ids now have a counter of their own, so `total_connections_received` no longer jumps by a million at a handover.

**Test.** `TestARedirectFindsNoStrangerOnAnotherGateway`.

**Cost.** Ids have up to 16 digits.
