# One failed sync at a start discarded an intact journal

**Found by** an independent tester of the core (a model).

**How it showed.** A lone node's first `fdatasync` gave `EIO`. It replaced the journal unread, and after `baton recover` had none of its 1,000 keys.

**Cause.** The sync's error passed through the code that takes an I/O error of a read for damage.

**Fix.** The node exits with the error, as a running one does, and the journal stays.

**Test.** `TestAFailedSyncAtOpeningIsNoDamage`.

**Cost.** None.
