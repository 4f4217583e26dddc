# A pipeline of messages waited out an outage again and again

**Found by** an independent tester of the clients (a model). v0.5.0 has it too.

**How it showed.** A seventh of the partitions were out. go-redis pipelined an `INCR` and 10,000 `PUBLISH`es, timed out, and ran the `INCR` four times. And messages whose homes were well got `UNKNOWN` behind a `SET` that timed out.

**Cause.** A `PUBLISH` is held back and sent as a letter, and that way had none of [the rules for deadlines](../deadlines.md). Its timeout counted as no failure, so the next healthy reply gave the backed-up input a new timeout. It did not mark its home as out. And one that was due was still posted, and given up on in the same moment.

**Fix.** A letter's timeout now counts as a write's does, for its client and its home. A message for a home that is known to be out is refused at once, and one that is due is refused unsent. The same pipeline now takes 1.8 to 1.9 s, and runs the `INCR` once.

**The same mistake.** `DBSIZE`, `KEYS`, `SCAN`, `RANDOMKEY`, flushes and `PUBSUB` also waited a timeout at every try. They are now refused at once, and a flush then changes nothing. A tester of that fix (a model) found that a `SCAN` which began on a healthy partition still waited, so each later part is now checked too. A blocking command still waits, since its client would only ask again.

**Tests.** Those of `gateway/publish_outage_test.go` and `sweep_outage_test.go`, which failed before. The checker now allows a sweep the early refusal that it allows other commands, for the same causes.

**Cost.** A message that has stood behind a whole timeout is refused. It used to get `UNKNOWN`, and was then mostly heard.
