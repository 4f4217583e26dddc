# An import misses a flush if the source's counts are then reset

**Found by** an independent tester of the import (a model). It is open, and no fix has been tried.

**How it shows.** `FLUSHALL` and `CONFIG RESETSTAT` both come within the import's lag. It deletes the keys that it has to copy from the source, and only then stops.

**Cause.** It [learns of a flush](import-copied-from-beyond-a-flush.md) from the source's count of them, and 0 equals 0. A fall in `total_commands_processed` would show the reset.

**Test.** `e2e/known/import_misses_a_flush.py`.
