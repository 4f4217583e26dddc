# A budget trimmed the writes that a promotion had lost

**Found by** an independent tester of earlier leads (a model).

**How it showed.** An old primary with a set `history-budget` went on taking writes after the promotion. `baton lost` could then list only the latest.

**Cause.** The standby held history as any name does, and a set budget outranks names. But a consumer that loses its place can take a snapshot, whereas these records are the only account of acknowledged writes. A primary cannot know whether its standby has been promoted.

**Fix.** The standby's hold outranks a set budget.

**Tests.** `TestABudgetTrimsNoWriteThatAPromotionHasLost` and `TestTheStrongestClaimOnHistoryDecides`. Two tests that needed such a trim now forget the standby's name first.

**Cost.** While no shipper works, history grows until a twentieth of the disk is left, as with the default budget. Status warns once it passes the budget.

**What is left.** A full disk and `history-age` still trim. Refusing writes instead would let a dead standby stop its primary, which `hold-history` offers.
