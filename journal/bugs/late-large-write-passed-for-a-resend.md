# A late write of a large value was taken for a resend, and overtook

**Found by** an independent tester of the fixes (a model).

**How it showed.** A `SET` was refused in an outage. The next `SET` of its pipeline came 200 ms later, and ran ahead of it. The two values differed only after their first KiB.

**Cause.** A [lingering refusal](late-part-of-a-pipeline-overtook.md) ends when a refused command comes again. Its digest covered only 16 arguments, and 1 KiB of each.

**Fix.** The digest covers the whole command. One that equals a command refused on another connection of that host still passes, as `e2e/known/late_write_passes_for_a_resend.py` shows. Pools resend on any connection, so its bytes and its sender are those of a real resend.

An independent tester of direct clients (a model) showed the same of a transaction that was refused at `EXEC`, which every other matched. The digest now covers the queued commands too.

**Test.** `TestALateWriteThatDiffersOnlyAtItsEndIsNotTakenForAResend`, `TestALateTransactionIsNotTakenForAResend`.

**Cost.** A checksum of each request that meets a refusal. Not measured.
