# A cut download passed for a damaged object

**Found by** an independent tester of backups and archives (a model).

**How it showed.** The connection closed during a download. `--verify` said `corrupt: it ends early`, and passed when it was run again.

**Cause.** The library never repeats a body, and its error was the one that a short file gives.

**Fix.** A download asks for the rest, and has an error of its own if that keeps failing.

**Test.** `TestAReplyThatIsCutOrStallsIsAskedForAgain` and `TestADownloadThatAlwaysBreaksIsNoShortObject`.

**Cost.** None.
