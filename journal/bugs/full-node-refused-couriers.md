# A node at `max-connections` could not publish or subscribe

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** With the home of a channel full, clients that were already connected got `UNKNOWN` and `UNAVAILABLE` after 4 s.

**Cause.** Couriers and forwarded sweeps come in by the peer port, but were seated and counted as clients.

**Fix.** They always have room, and are left out of the count. Descriptors were already kept for peers.

**Test.** `TestAFullNodeStillCarriesItsClientsMessages`.

**Cost.** None.
