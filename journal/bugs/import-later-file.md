# With a key in two files, the later did not always win

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A key that had expired in the later file kept its earlier value. `--verify` failed on right data, and passed on wrong.

**Cause.** An expired key was skipped without deleting its namesake. Files were verified side by side, and the last verdict to arrive stood.

**Fix.** An expired key of any file but the first is deleted. A verdict carries its file's place, and the later stands.

**Test.** `TestTheLaterFileWins`.

**Cost.** Four more bytes for each key that is verified.
