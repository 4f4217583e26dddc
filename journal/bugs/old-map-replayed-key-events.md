# A new subscriber heard a database's old key events

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** A gateway's only client left, the nodes restarted, and database 5 was then first used through another gateway. Ten seconds later, a pipelined `AUTH` and `SUBSCRIBE` heard all of a key's old events.

**Cause.** A login with no clients dials no node, so its map grows old. A database that the map lacked was taken to be empty, and was later read from its first record.

**Fix.** It is taken to be empty only while some link follows the map.

**Test.** `TestAnOldMapGivesANewSubscriberNoOldKeyEvents`.

**Cost.** Such a `SUBSCRIBE` waits for a link.
