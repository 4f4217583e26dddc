# The Go examples in a release archive did not build

**Found by** an independent tester who built a shop on Baton (a model).

**How it showed.** `replacement directory ../library does not exist`.

**Cause.** `scripts/release` packed `examples` without the module that they import.

**Fix.** It packs `library`, with its links followed.

**Test.** `TestInstallFromAReleaseArchive`.

**Cost.** None.
