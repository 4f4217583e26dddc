# A worker that paused, or read very slowly, lost the job that it had popped

**Found by** independent testers of clients and of a node's connections (models).

**How it showed.** A worker popped 16 MiB and read nothing for a minute. It was closed, though nobody needed its memory. On a node that was short of memory, workers that read 20 KB/s were closed after 5 s, since TCP shows progress only in large steps.

**Cause.** The limits on unread replies treated the reply to a write like one that can be asked for again. A gateway's did too.

**Fix.** A connection that is owed the reply to a write is kept while there is memory to spare, and for a minute without progress when there is not (`unread.go`, in `front/session` and `front/gateway`). The old limits stay for a client that is stuck in sending a pipeline, which would otherwise hang for ever.

**What stays.** A client that reads nothing for a minute while others need its memory is closed, and loses the element. Keeping it would let stopped clients block all large replies for good. Pushing the element back would be a new write, which nobody has asked for, and would repeat the job if the client had got the reply after all. `BLMOVE` is safe. `e2e/known/stalled_client_loses_its_pop.py` shows it.

**Test.** `TestAClientThatStallsKeepsWhatItHasPopped` and `TestAPoppedValueInOthersWayIsKeptForAMinute`.

**Cost.** When stopped clients' popped elements fill a node's allowance, other large replies wait for up to a minute, and not 5 s.

An independent tester of direct clients (a model) found that a client was still closed after a minute if it had ever subscribed, had sent `QUIT` behind its pop, or had shut its socket to a gateway. Now that takes a present subscription, or an end that the client did not choose. The same test covers the first two.

**After `QUIT`,** the kernel could [still drop the element](pop-before-quit-was-dropped.md).
