# Clients that popped and did not read stopped all of a gateway's pops

**Found by** an independent tester of leads and known bugs (a model).

**How it showed.** With `--buffer-limit 128MiB`, twelve clients each popped 12 MiB and read nothing. Another's `LPOP` of a small job was refused for all of 65 s.

**Cause.** A gateway [keeps such clients](stalled-reader-lost-its-job.md), and bounded their memory by starting no pop. It cannot know an element's size beforehand.

**Fix.** Once that has lasted for a timeout, a client that is owed no element may pop again. Its request is marked `BRIEF`, and the node undoes it if the reply is over 64 KiB, which any connection may hold. A blocking pop then goes on waiting. A budget for each user would not help the other workers of the same application.

**Test.** `TestClientsThatDoNotReadTheirElementsStopNoSmallPop`.

**Cost.** A new word on the link, which is used only when every node knows it. Meanwhile a pipeline's pops take a round trip each.

**What is left.** Larger elements still wait until those clients read or are closed. On a node, unread elements still count towards `memory-limit`, as they did before the pop. To free either would lose them.
