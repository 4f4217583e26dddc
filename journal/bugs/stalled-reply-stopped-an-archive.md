# One stalled reply stopped an archive

**Found by** an independent tester of backups and archives (a model).

**How it showed.** A listing stalled after 100 bytes. After 80 s there was no new mark, and nothing in the log.

**Cause.** The library bounds only the wait for a reply's headers.

**Fix.** A connection to a bucket fails once it has moved no bytes for a minute, and the request is sent again.

**Test.** `TestAReplyThatIsCutOrStallsIsAskedForAgain`.

**Cost.** None.
