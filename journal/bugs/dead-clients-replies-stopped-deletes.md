# A dead gateway's stored replies stopped deletes and pops on a full node

**Found by** an independent tester of clients (a model). It came from the [bound on stored replies](stored-replies-passed-the-memory-limit.md), and was never released.

**How it showed.** A gateway was killed while three replies of 12 MiB were on their way, and a queue then filled the nodes. For ten minutes, until its ids lapsed, a new gateway got `OOM` for each `LPOP` of 64 KiB and `UNAVAILABLE` for `DEL`. With no fault at all, one of 1,000 pipelined pops got `OOM`.

**Cause.** A node that was crowded with replies refused every long reply and every new id, whether or not those would take more memory.

**Fix.** It refuses only what adds to it. A pop's reply takes the room of what it removed, and any reply may take that of the replies which its floor frees. A new id holds one short reply, so it is refused only if the ids alone would crowd the node.
That is counted command by command, less what others add, so it holds for scripts and transactions too; at first it did not. `HGETDEL` does not count as a pop, since its reply grows with the missing fields that it names.

A script or transaction may also read something and then remove it, as by `LRANGE` and `LTRIM`. So on a crowded node every command that adds no data measures its keys before and after. That covers `HGETDEL` and a deadline in the past, which a list of the commands that remove had missed. For a list that has lost a long run, that is an estimate from the average element. That can be too low.

A write that frees nothing was still refused, as soon as the node was full. Its reply may now take the node up to 32 MiB past its limit, as `HEXPIRE` or a delivery may (`TestADeadClientsRepliesRefuseNothingJustPastTheLimit`).

**What remains.** If the dead replies have used that up too, or the limit is on disk or history, such a write gets `OOM` until the dead ids lapse (`e2e/known/crowded_node_refuses_a_long_reply.py`). A node cannot tell a dead gateway from one that is cut off, and dropping its replies would leave that one's writes in doubt.

**Tests.** `TestADeadClientsRepliesStopNoDeleteOrPop`, `TestADeadClientsRepliesStopNoPopByAScript`, `TestADeadClientsRepliesStopNoScriptThatRemovesWhatItRead`.

**Cost.** Not measured. A write at a limit adds up the replies that it frees.
