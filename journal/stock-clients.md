# Checking that no application notices a fault

**Problem.** The first test of stock clients wrote with `SADD`, which is harmless to repeat, and asked only that writes resume. It passed while
ioredis counted twice and dropped people from a waiting room, with no error. A gateway promises more, so it needed a test that sees one repeated write among thousands.

**Options.**

1. *Compare each counter's final value with the number of calls.* A lost write and a repeated one cancel out, and a wrong reply goes unseen. Not built.
2. *Record a history, and check that it is linearizable.* The fault runner does that with our own client. Here it would need every library's replies in one form, and adds little for counters. Not built.
3. *Treat each reply of `INCR` as a ticket.* The tickets must be exactly 1 to the counter's final value. Commands, pipelines, transactions, scripts and watched updates draw on the same counters, so they check each other.

**Choice: 3,** with a waiting room for `ZPOPMIN`, and a count of visits in each web session. Sessions need that count because frameworks hide failures:
Django takes a failed read for an empty session. Callers never pause, since a fault shows nothing unless it finds a write in flight.

**Results** at 112f4ab, with four nodes and all the clients on six cores of a busy machine. Through a gateway, six passes of the four faults gave out 902,771 tickets,
with no error and no wrong count. So did a pass on two cores. One pass with `-direct`, also on default options, failed at every fault:

| Fault | Directly |
|---|---|
| Kill | All eight clients failed. ioredis and redis-py 7.4 reported no error, yet lost people from the waiting room. Express answered 200 with a session one visit out of date. |
| Freeze | Five clients had a caller stuck for the whole 30 s. rueidis timed out and lost three replies of `ZPOPMIN`. |
| Cut | Six clients got `UNKNOWN`. |
| Rolling restart | go-redis met a closed connection, and rueidis got `MOVED` on the connection that it keeps for a watch. |

The last three rows leave out node-redis, whose watch is tied to one node's connection by our driver, and phpredis, which never recovered from the kill.

**phpredis 5.3 and `EXEC`.** It reads any reply to `EXEC` as the start of an array, and then waits 60 s for the elements. It throws at once only if a command is refused
as it is queued, and with a code other than `ERR`. So the gateway refuses a key of another slot at that point, and says `NOMULTI` where a node says `ERR`.
An `EXEC` that fails in an outage hung it, until [the gateway closed such connections](bugs/phpredis-hung-on-a-failed-exec.md).

We then tried other forms of that reply, from a mock server. Each one that frees phpredis misleads some client about a transaction in doubt, so the plain error stays.
Later source of phpredis checks the reply's type, and fails at once.

| Reply to `EXEC` | phpredis 5.3 | ioredis | redis-py |
|---|---|---|---|
| An error | Waits out its read timeout | Throws | Throws |
| An array with an error for each command | Throws at once | **Resolves,** with the errors in its result | Throws |
| Null | **`false`,** as after a changed watch | **Null,** likewise | **`WatchError`,** which callers retry |
| An error whose text begins with `-1` | **`false`,** as after a changed watch | Throws, with the code hidden | Throws |

**Software for one server.** Once databases, blocking pops, publish and subscribe and `cmsgpack` were in, Django's cache, Celery, Keyv, redlock, Bull and Sidekiq needed nothing more.
Nor did five other packages of their kinds. Each driver also runs against Valkey, so that a mistake of its own is not taken for one of Baton's. The queues' drivers
fail on whatever the library logs, since Celery, Sidekiq and Bull all report a lost connection and carry on. The first run through kills said that jobs had run twice. The test had used the same job names again for each kill.

**Wrong guesses.**

- That refusing at once was enough for phpredis. After the exception it stays in `MULTI`, and queues all that follows until `discard()`.
- That any error shows a refusal. One "refusal" of `RENAME` was a type error in our driver, so the tests now match the error's text.
