# After a run of `RENAME`s, a failover took 27 s

**Found by** an independent tester of commands, scripts and the store (a model).

**How it showed.** A sorted set of 200,000 members was renamed back and forth for 5 s, and then its active was killed. The partition was out for 27 s, though status had said healthy.

**Cause.** A replica acknowledges a record when it is synced, and applies it later. A `RENAME` cost the active 30 ms and a replica 200 ms, and nothing bounded the difference. The successor had to apply it all before it could serve.

**Fix.** A copy that has over 4 MiB of its log still to apply tells its active, in a new message, `Backlog`. The active holds writes back until it hears otherwise, and admits no pending copy that has a backlog (`replica/partition/backlog.go`). A backlog counts only while the copy is busy applying. Counting a pending copy's unsynced records too kept it from ever being admitted under steady load, which `TestAFillIsNotTrimmedAway` showed. Logging a rename as such would have mended only that command, and changed what consumers get.

**Test.** `TestWritesWaitForAReplicaThatIsFarBehindInApplying` and `TestACopyIsNotAdmittedWhileItIsFarBehindInApplying`. The first case now serves again in 0.1 s.

**Cost.** A partition takes writes no faster than its slowest replica applies them: 31 of those renames in 5 s, where it took about 160. The peer protocol has one more kind of message, which an older node ignores.
