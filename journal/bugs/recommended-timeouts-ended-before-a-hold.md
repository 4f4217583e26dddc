# The recommended timeouts ended before a node's hold did

**Found by** a reader of the manual (a model).

**How it showed.** By reading; no repeated write was seen. The manual gave go-redis, node-redis and redis-py 1.5 s for a reply, and says that an overloaded node holds a command for up to 1.55 s in a role change. Two of those clients send a write again at a timeout.

**Cause.** The hold grew by the measured slack, and nothing tied the settings to it.

**Fix.** The settings give 1.8 s.

**Test.** `TestRecommendedTimeoutsOutlastARoleChangesHold` compares the manual with the server's constants.

**Cost.** A request of those direct clients waits 0.3 s longer at a frozen node.
