# A deleted value can outlast `history-age`

**Found by** a reading of the manual (by a model).

**How it shows.** A node was frozen before a delete. After twice the age, its files alone still had the value.

**Why it stays.** A node that is stopped or cut off cannot know which values were deleted. It could only erase them all, and it may hold the last copy of acknowledged writes. An orphan is by its nature the last copy of some. On a full file system that copies on write, [no new snapshot fits](overdue-on-a-full-disk.md) until the old one is gone, and that is the copy's data. In each case, keeping to the age could lose data for good.

**Test.** `e2e/known/access/deleted_value_stays_on_an_absent_node.py` is expected to fail.
