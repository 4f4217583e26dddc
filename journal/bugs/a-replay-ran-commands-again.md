# After a hidden crash, a read showed a later write, and a pop ran twice

**Found by** two independent testers (models): one of the gateway, and one who checked a record of requests.

**How it showed.** With `MGET a b` unanswered at a crash, the `GET c` behind it gave the value of the `SET c` behind that. With a second crash during the replay, an `LPOP` in that place ran twice, and its first element was lost.

**Cause.** [An earlier fix](hidden-crash-reordered-reads.md) had the next gateway run every read behind such an `MGET` again, since no write could have begun there. That holds for a read that is spread, but not for one that is a crossing. It also had the trail forget all inherited replies, those of writes too, until their turn came.

**Fix.** A reply on a trail is now final: the next gateway repeats it, and neither waits nor checks anything first. Which reads must run again is decided once, before the trail is inherited: those behind an unanswered read of several slots, and behind the last write that has run (`ForgetEarlyReads`).

The first fix instead had a gateway log such reads late. A second tester (a model) showed that a trail of v0.5.0 then made a read go back, at format level 4.

Three more ways in which a replay could break its trail under an element were closed, all found by reading: it could bundle writes, it could number a spread read, and a bundle of reads could get a number. And a connection's first command no longer runs before its trail has begun.

**Test.** `TestAPipelineGetsTheSameRepliesWhereverItsGatewaysCrash` crashes a simulated gateway at every change of its trail, and for each of those its successor at every change of the replay. It failed before. It also caught a mistake in the first form of this fix: a repeated `DEL` across slots broke the trail while the gateway had no map yet. 300 random pipelines then passed, at both format levels.
