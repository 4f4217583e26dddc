# A pop that outlasted `idle-timeout` lost its element

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** With `--idle-timeout 3s`, ten workers waited in `BLPOP` for 4 s, and ten jobs were pushed. All ten connections were closed with no reply, and the list was empty.

**Cause.** While the pop waited, the idle check was skipped but the time of the client's last word was not renewed. Once the pop had run, its reply was held for the sync, the check applied again, and its deadline was long past. The limit on an unfinished large request had the same flaw: it closed a waiting pop after a minute if the input buffer was large.

**Fix.** A session counts no silence while it has a parked operation or a held reply (`tidy` in `front/session/session.go`).

**Test.** `TestAPopThatOutlastsTheIdleTimeoutGetsItsReply`, and the wait of 70 s in `TestAPopEndsWhateverIsPipelinedBehindIt`.

**Cost.** None.
