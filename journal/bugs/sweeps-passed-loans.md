# Scans and flushes passed loans

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** `KEYS` missed 342 of 761 holds that a script was renewing just before their deadlines. `FLUSHALL` left a key of a transaction whose other key had already been read.

**Cause.** Lookups met loans, but three shortcuts did not. A scan hid a due key though it was lent. A flush returned early, in two places, if its partition was empty, though a loan can be of a key that is yet to be made. For the same reason a scan could miss that key, or list one that the transaction had removed.

**Fix.** A lent key is never hidden. A flush meets the loans first. A scan's first page in each partition waits for the loans that are open then and have a key that it wants, and for no later ones.

**Test.** `TestSweepsShowADueKeyThatIsOnLoan`, `TestAFlushOfAnEmptyPartitionWaitsForALoan`, `TestAScanFollowsTheLoansThatAreOpenAtItsStart`.

**Cost.** A scan waits for up to two syncs in each partition that has lent a key. While a loan's home is out, such a scan of its lender fails as if that were out too.
