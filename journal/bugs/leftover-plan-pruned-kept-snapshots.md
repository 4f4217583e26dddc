# A leftover plan made the pruner delete the snapshots of all kept moments

**Found by** an independent tester of backups and archives (a model).

**How it showed.** Two archivers began together on a slow store, and one left a second plan. At the next renewal they took that up, and every earlier moment was deleted.

**Cause.** The pruner took a set for abandoned if it found no whole mark below the next set's number. That is wrong for a plan that began among the early marks, and for a listing that ends too soon.

**Fix.** That inference is gone. The pruner deletes only below the first number that the oldest kept mark needs, and nothing unless the listing went on beyond that mark or reached mark 1. A reply that is no listing is an error. Plans from before the newest set came into use are passed over.

**Test.** `internal/cli/backup/prune_test.go`, and `TestAPageThatIsNoListingIsNoEmptyOne`.

**Cost.** Snapshots that a gap cut short [piled up](open-gaps-pile-up-snapshots.md), until they had a rule of their own.
