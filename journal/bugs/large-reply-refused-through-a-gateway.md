# A large reply was refused through a gateway as too many changes

**Found by** an independent tester of commands (a model), who compared with Valkey.

**How it showed.** A script that only read three strings of 12 MiB, or a transaction that also did an `INCR`, got "the changes would be larger than 32 MiB". Both work on a node.

**Cause.** A gateway's write is numbered, and its reply is logged in its record, so that a second sending gets the same one. A record takes 32 MiB.

**Fix.** A write that changed nothing gets its reply, whatever the size. Its record holds `UNAVAILABLE` instead, which is true, and is seen only if a fault loses the first answer.
Leaving its number unused, as a large read does, would be unsafe: a delayed sending could run it again, and write that time.

**What remains.** A write that did change something must fit with its reply, and otherwise gets an error that says so and changes nothing. Two ways round that were considered, and neither was built:

- Giving the reply once without logging it. After a failover the write would be applied and its reply lost, which for a pop loses the elements. That breaks P8.
- Larger records. Frames and blocks end at 64 MiB, so the limit would only move, and every copy holds a record several times over in its working memory.

**Test.** `TestANumberedWriteThatChangesNothingMayHaveAnyReply`.

**Cost.** None.
