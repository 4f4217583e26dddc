# An archiver outlasted an upgrade, and did not exit

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** An archiver of v0.4.1 runs on after the finish of an upgrade to level 5. With plain writes it went on marking in our run. At a snapshot it is refused as too old, which it logs and tries again, so its marks stop and only their age shows it.

**Cause.** An archiver checked the cluster's level only at its start.

**Fix.** It checks at every mark, and exits once the level is past its own. `TestMarksEndOnceAnUpgradeHasPassedTheProgram` fails without that.

**Why v0.4.1's stays.** Between snapshots it sends the same requests as v0.5.0's, which must keep working at level 5: compare `hold.go`, `mark.go` and `ship.go` at e4f9a9eb and 4f054195. So no node can refuse only the one, or hold up the finish for it. While it has a name, it exits only if another cluster answers, and a node must not claim that.

**Cost.** None.
