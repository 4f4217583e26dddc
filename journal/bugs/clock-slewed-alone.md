# With one link cut, a node slewed alone and ended holds early

**Found by** an independent tester of clients' records (a model).

**How it showed.** Two of three nodes were cut off from each other, and all clocks were set forward by 0.95 s. Only the third heard enough clocks to slew. When a partition moved to it, a hold of 5,000 ms ended at 4,498.

**Cause, fix and test** are those of [clocks that drift apart](drift-ended-holds-early.md): a new active made up for at most 250 ms. The hold then lasted 4,933 ms, which is within the slew's 1.5%.
