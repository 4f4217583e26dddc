# Voters with slow disks elected nobody

**Found by** a reading of the journal (by a model), and then shown on real processes.

**How it showed.** With syncs of 330 ms or more on four of five nodes, the killed controller was not replaced in 45 s.

**Cause.** There were three. A vote counted only for 750 ms from the candidacy, which had to cover two syncs. A candidate asked only after its own sync, by when the others stood too.
And a voter says nothing while it writes, so the waits for a leader or a candidate, of 75 to 300 ms, ran out during each sync.

**Fix.** A candidate asks at once, and keeps asking. Each vote names the last request before it, and counts for 750 ms from that, so the wait after a restart is as safe as before and no longer.
The waits grow by the slow syncs that a voter measures itself, or hears of from most of the others. A leader that is killed or suspected is still given up at once.
With the first and the last change alone, syncs of 800 ms still split the votes every time.
Asking early at first let the candidate's own vote come last, and complete a majority whose other votes had lapsed. Seed 128 of `membership` showed that such a win went unseen. The others are held back until its own is on disk.

**Test.** `TestVotersWithSlowDisksElectALeaderAndKeepIt`.

**Cost.** A voter whose disk has just hung can use up one term. Within 10 s of a slow sync, a leader that is only silent gets up to 3 s more. Voters' messages have two more fields.
With syncs of 400 ms, real processes had a new controller after 1.9 s, in one run. The test goes up to a second, after which a disk counts as hung.
