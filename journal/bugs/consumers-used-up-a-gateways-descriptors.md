# `CHANGES.CONSUME` used up a gateway's descriptors

**Found by** an independent tester of the gateway (a model).

**How it showed.** With a limit of 1,024 open files, a gateway said that it took 760 clients. With 60 consumers on four nodes it ran out at about 520. Further clients hung or were reset, links could not be dialled after a node's restart, and the log named no cause.

**Cause.** A member has a link to each node and four more, which nothing counted.

**Fix.** A member borrows its descriptors when it joins. Those that the limit has no room for take clients' seats, and the gateway logs that. With too few free seats, the join is refused. In the same case 283 more clients are served, the rest get `max number of clients reached`, and a rolling restart gives no error.

A fixed share for consumers would have kept all 760 seats. But it would refuse the ninth consumer of a gateway that has no other client, which works today.

**Test.** `TestAGatewaysConsumersCountAgainstItsDescriptors`.

**Limit.** A member's share is that of the nodes at its join. The gateway's own links are still counted as eight for each worker.
