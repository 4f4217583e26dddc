# The regions' users drifted apart unnoticed

**Found by** an independent tester of access rights (a model).

**Symptom.** A user was added to the primary alone. Nothing warned of it in status, the shipper's log or `promote --dry-run`, and its clients failed after the promotion.

**Cause.** Users were compared only when shipping began.

**Fix.** Every 5 s a shipper gives each of the standby's nodes the primary's digests, and logs the names that differ. A node compares its own with the last that it was given, so status and `promote` warn even once the primary is lost, unless that node has restarted since.

**Test.** `TestAStandbyWarnsOfUsersThatOnlyThePrimaryHasChanged`.

**Cost.** None.
