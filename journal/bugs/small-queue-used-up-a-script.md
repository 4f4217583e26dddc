# A small queue in a Lua table used up a script's budget

**Found by** an independent tester of the gateway's fixes (a model). It came with the fix for [`#` of a list with holes](lua-read-locals-at-another-moment.md), and was never released.

**How it showed.** A window of 16 keys slid 200,000 times through a table that also held 1,000 items. The script was stopped for its steps, where it had taken 0.17 s.

**Cause.** A small table follows Lua's own placing of its keys, which resizes such a queue at nearly every step.

**Fix.** A table gives that up after 64 resizes and reuses of a place. The script takes 0.19 s.

**Test.** `TestASmallQueueDoesNotUseUpTheBudget`.

**Cost.** From then on, `#` of that table may end at another hole than in Valkey.
