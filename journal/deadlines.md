# When a command is due

## The problem

go-redis gives a whole pipeline one timeout, and then sends it again. A gateway timed each command from when it was first held, and gave one that had waited at least a tenth of the timeout. Other graces followed a slow transaction, a blocking pop and a change of subscriptions. Each answered one past failure, and nothing bounded their sum ([the bug](bugs/a-short-pipeline-outlasted-its-client.md)).

## The rule

A command is due a timeout after it arrived, plus the time for which its connection has been served since. `client/deadline.go` notes when waiting input arrived, and alone puts it off. A request may still be awaited a little past its time, but that gives the commands behind it nothing. A write that is due before it starts is refused unsent.

## The choices

| Question | Options | Outcome |
|---|---|---|
| Which late writes are refused? | All with under a third left | Built and dropped. 15 of 300 simulated runs failed: 14 refused a write well before its timeout, and one during faults that must be hidden. A pipeline could then no longer outwait a cut of 1.4 s or a starved node (1.26 s). Both are single faults that must be hidden. |
| | Those that are due, and those with under a third left where the node is handing requests back for slow commands, or in an overload | Chosen. 0 of the same 300 runs failed. |
| | None: give each a third from its start | Not built. A pipeline could take 2.4 s, past some clients' 2 s. |
| Does a late transaction across partitions still get a third? | No | Dropped. 2 of 720 runs then failed a call during faults that must be hidden, one with `UNKNOWN`. |
| | Yes, and so does the command behind one, if nothing has failed | Chosen. It cannot add up, so a pipeline waits 2.4 s at most, and only if an outage has ended and more trouble follows. |
| What counts as served? | Of a wait of half a timeout, only the time since the last sending | Dropped. A slow link's waits for a window then counted for nothing, and 3,737 of 6,400 writes were refused with no outage. |
| | Any wait that a node's answer ends, less what came before the end of an outage | Chosen. An outage ends when a queue is first answered after a fault, or a link comes up or ends half a timeout of silence. Waits under a sixteenth always count, or a rebalance would use up a bulk load's time. |
| What shows a silent node? | A ping that is 250 ms late | Dropped. With a timeout of 8 s and a delay of 2.5 s, 1,121 of those writes were refused. |
| When did unread input arrive? | With the last that was read, for the next 4 MiB | Dropped, after a tester broke it both ways. A pipeline of 20 MB waited a timeout for each 4 MiB, and ran a write twice. And a busy connection paid for an outage that had ended 2 s before its command was sent. |
| | When it began to back up, until the connection is served again or has been refused for a quarter of a timeout | Chosen (`TestAPipelineOfManyMegabytesWaitsOneTimeoutForAnOutage`, `TestABusyConnectionPaysForNoOutageThatHasEnded`). With no bound, an endless load would never recover from one outage. |

The stricter checker found two leaks in our first build, in 25 of 700 runs. A blocking pop's own wait took in the refusals before it, and the answer to one part of a `WATCH` counted though the whole failed.

A third leak showed in 1 of 720: an empty try of an `XREADGROUP` that then failed. And a pop's round trip to a null did not count, so twenty on a slow link used up their pipeline's time (`TestPopsThatFindNothingCostTheirPipelineNoTime`).

Our first version also counted a large request's wait for its turn to upload, and so refused one that used to run (`TestARequestThatWaitsToBeUploadedHasNotArrivedYet`).

We first merged arrivals that were within a 32nd of the timeout. Their failures then fell on too few moments for a partition to be known as out, so it is a 128th.

## What it costs

- A healthy write that stood behind a whole timeout is refused, where it used to get a tenth. A read still runs if it can start at once.
- Two outages that one pipeline meets share its timeout. A write that starts late after the first, and meets the second, can get `UNKNOWN`.

## What is left

A gateway cannot tell a short pause from work, nor a node that waits for its replicas from one that runs a slow command. Such a wait counts as served if the request is answered at its first sending.
