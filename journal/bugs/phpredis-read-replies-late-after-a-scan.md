# After a scan meets an outage, phpredis gets every reply one late

**Found by** an independent tester of clients and tools (a model). **Open.** `e2e/known/phpredis_replies_late_after_scan.py` shows it.

**How it showed.** After one `SCAN` or `HSCAN` got `UNAVAILABLE`, nine of ten `GET`s gave the value of the key before.

**Cause.** phpredis 5.3 reads only the first byte of an error to a scan. Redis seldom gives one, and a gateway does in any long outage.

**What was built, and undone.** In eb4fa3a, a client that might be phpredis got a step with no keys in place of the error, with a stand-in for cursor 0. Real phpredis then read all ten keys rightly.
But it [cannot be told from other clients](phpredis-hung-on-a-failed-exec.md). They lost the error too, so `redis-cli --scan` would loop for as long as a partition was down.

A rule for all clients was tried too: the gateway closed an idle RESP2 connection after a scan's error. phpredis then threw once, and read rightly. But `redis-cli < file` lost the `MULTI` that followed a scan, and ran the transaction's commands outside it.
By phpredis's source, the replies that it reads to their end are a step, which hides the outage, and others that no client takes for an error, such as null.
