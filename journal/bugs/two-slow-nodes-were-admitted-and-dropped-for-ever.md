# With two slow nodes, one was admitted and dropped for ever

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** Two nodes that share partitions got syncs of 650 ms. One was refilled, admitted and dropped every three syncs, until a spare was full. All 48 writes in 5.5 s got `UNKNOWN`.

**Cause.** A set made up its least number of copies with a slow member, but the rule for fills counted only fit members. So it filled the other slow node, for which the set then had no use.

**Fix.** A node that is kept out is filled only if the set would keep it: too few members work, or it has recovered and would replace a slow one. A slow replica that has stalled a partition in the last 10 s does not count as working, and is the last to be kept. The tester's patch lacked that, and by our reading would never have replaced a hung member, since the report of a stall ends with the epoch that starts the fill.

**Test.** `TestRolesSettleWithTwoSlowNodes` fails in all four cases that have no spare if such a node is filled. `TestWhichSlowCopiesAreMembersAndWhichFollow` has the table. The tester's script had no error in three runs, and 0, 0 and 2 new epochs, where it allows two. We did not trace those two; a spare that is full early would explain them.

**Cost.** The slow node that is left out gets no writes meanwhile, so a third fault waits for a fill. Nor can it learn what became of the writes that it had in flight as an active, so direct clients get `UNKNOWN` for those. The test first missed that by the luck of which node was left out, and now allows it once for each such writer. `TestKnownIssueASlowActiveThatIsLeftOutLeavesDirectWritesInDoubt` shows it. The node would have to ask its successor, which takes a new message.
