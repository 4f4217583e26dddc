# Totals told a limited user of others' keys

**Found by** a reading of the manual (by a model).

**How it showed.** A user with a prefix and no keys read from the status that the others had seven. The metrics, the page, the load's past, and `INFO`'s memory, hits and expiries told as much.

**Cause.** Any user might see them, and a gateway has no login of its own, so nodes gave their totals and counts to whoever asked as one.

**Fix.** A limited user is refused on the HTTP port, and gets a status without totals, since `baton import`, `follow` and `forget` need the rest. Nodes give it no totals, and count only the databases that it may see whole.

A gateway therefore reports over an unlimited user's link if it has one, and keeps a ledger of counts for each user that is limited to databases.

**Tests.** `TestNoFigureTellsALimitedUserOfOthersKeys`, `TestAGatewayGivesEachUserItsFiguresWhoeverCameFirst`, `TestWhoSeesWhat`.

**Cost.** A gateway that has only limited users does not know the cluster's `maxmemory`. Such a user can still tell that others are busy: from the counts of commands in `INFO`, from the sequences that its streams skip, and from delays.
