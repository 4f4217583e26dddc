# A promotion lost an element that was popped before the mark

**Found by** an independent tester of the tools (a model). It came of [an earlier fix](a-write-ran-in-both-regions.md), and v0.5.0 does not have it.

**How it showed.** A gateway was cut off from the primary while the reply to a `BLPOP` was on its way. The pop was shipped, and the standby promoted. The client got `UNKNOWN`, the list was empty, and `baton lost` listed nothing.

**Cause.** The promoted partition expired the former primary's ids, so that their next numbers could not run in both regions. Their stored replies went with them.

**Fix.** It closes them instead, by logging one more reply with a fixed `UNKNOWN` text. An id that ends with that reply repeats its earlier ones, and is `gone` for any later number.

| Other way | Why not |
|---|---|
| Answer repeats under an expired id | A snapshot leaves such ids out, so a restart or a fill would still lose the element. |
| Log nothing, and compare each id's last use with the time of the promotion | That time goes when the history is trimmed. |
| A new step for outcomes | It needs a format level. |

**Test.** `TestAWriteFromBeforeTheMarkKeepsItsReplyAfterAPromotion`, which got `gone` before.

**Cost.** A comparison of lengths for each numbered write. A script that returns that very text as its error closes its own gateway worker's id, whose other writes in flight then get `UNKNOWN`.
