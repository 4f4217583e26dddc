# Writes to one key could empty a cache that had room

**Found by** a reading of what eviction takes for live memory. Forty clients that replaced one value of 500 KiB then cost a half-full cache 1,108 of its 8,000 other keys. With slow syncs it lost all. It was never released.

**Cause.** The undo keeps an old value until the write is saved. Evicted values were subtracted from the store's size, but replaced and deleted ones were not.

**Fix.** A cache's active also subtracts the values that the undo of each new record holds. It reads the undo itself, so other databases pay nothing. Single items that a write takes from a large collection still count until it is saved.

**Test.** `TestACacheWithRoomEvictsNothingForValuesThatWereReplaced`.
