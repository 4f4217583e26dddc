# The payload of a Redis stream crashed Valkey and Redis

**Found by** an independent tester of the types (a model).

**How it showed.** With a value of 16,378 bytes, a read after `RESTORE` or the way back crashed Valkey 9.1 and Redis 8.8.

**Cause.** A listpack repeats each length behind its string. Baton gave one that is all ones an extra byte, as the source of earlier servers does. These two do not.

**Fix.** `DUMP` writes the shortest form. No form suits both kinds of server, since such a string has only one encoding, so the way back sends such a stream as commands. A tester of this fix (a model) saw Redis 7.2 abort on the new form.

**Test.** `TestValuesAtEveryBoundaryMoveInAndBack`.

**Cost.** Earlier servers misread that payload of `DUMP`, as they would that of Valkey 9.1. `e2e/known/dump_misleads_an_older_server.py` is expected to fail.
