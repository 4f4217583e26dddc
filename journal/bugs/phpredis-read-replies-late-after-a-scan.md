# After a scan met an outage, phpredis got every reply one late

**Found by** an independent tester of clients and tools (a model).

**How it showed.** After one `SCAN` or `HSCAN` got `UNAVAILABLE`, nine of ten `GET`s gave the value of the key before.

**Cause.** phpredis 5.3 reads only the first byte of an error to a scan. Redis seldom gives one, and a gateway does in any long outage.

**Fix.** A client that may be phpredis gets a step with no keys and the same cursor, which is right for any client. Cursor 0 would end the scan, so another number stands for it, on every gateway. The checker counts such a step as a failure in a calm.

**Test.** `TestAScanThatMayBeFromPhpRedisMeetsAnOutageWithAnEmptyStep`. With real phpredis, all ten `GET`s were right.

**Cost.** A loop such as `redis-cli --scan` waits through an outage, and does not fail.
