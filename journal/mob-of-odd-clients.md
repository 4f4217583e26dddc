# A mob of odd clients

Three ordinary requests crashed nodes of v0.5.0. They escaped because each fuzzer drives one parser or one connection, and each crash needed something more: a second connection in the same turn, a reload, or a node with no map.

`TestAMobOfOddClientsBreaksNothing` runs three whole nodes and a gateway on the simulated host. Thirty clients send split, inline, spoiled, oversized and cut requests, of every command in the table and every internal verb, as four users. Meanwhile the users are reloaded, the gateway hands connections over, nodes restart alone or together, and processes pause so that their turns fill up. Odd seeds have small buffers, two in three have trails, and every fourth is at format level 4.

It requires that nothing panics, that no value runs as a command, that `CLIENT KILL` closes every connection, and that the cluster then serves. It does not judge replies: the simulator does that.

Each fix was taken out in turn, and eight seeds were run. CI runs the first four, which catch all of these. An earlier form, with pauses four times as long between faults, caught the second in 3 seeds, but four of those took 154 s with the race detector. With the fixes in, 300 seeds found nothing more.

| Taken out | Seeds that failed |
|---|---|
| [A whole executor for refusals across slots](bugs/refusal-across-slots-crashed-nodes.md) | 8 |
| [No look-ahead in dropped input](bugs/look-ahead-parsed-dropped-input.md) | 1 |
| [A job that publishes waits for the map](bugs/publishing-pipeline-crashed-a-starting-node.md) | 3 |
| No look-ahead in a [request that is being skipped](bugs/oversized-request-repeated-earlier-writes.md) | 4 |

At first each request was drawn from all the phrases, and the commonest reply was a gateway's refusal of an internal verb. Now each connection repeats a few phrases that suit its server.

For more seeds, run `go test -tags invariants ./internal/front/gateway -run AMobOf -first-mob 100 -mobs 20`.
