# Recipes sold a seat twice, and charged twice

**Found by** an independent tester of the recipes (a model).

**How it showed.** A promotion lost Ada's hold, Bob got the same token, and `buy` sold the seat to both. A late copy of a resale that had since been refunded charged its buyer again.

**Cause.** `buy` checked only the token. `resell` knew a resend by who held the ticket. The waiting room had the same mistake: a late `SET` lowered its number.

**Fix.** `buy` checks the shopper too. A resale has an id, under which its answer is kept for a day. The waiting room's number only rises.

**Test.** `TestRecipes` runs the page, which now has each of those cases.

**Cost.** A key for each resale. `buy` and `resell` take one more argument, but a copy of the old scripts works as before.
