# A power cut soon after a pause ended holds early

**Found by** the simulator, with seed 1075 of `pipelines` at b39be11e. [The missing margin](links-gave-lifetimes-no-margin.md) was suspected, but that fix leaves the seed as it was.

**How it showed.** Two nodes were paused with their clocks stopped, one 63 ms longer than the other. That one became the active, gave two lives, and all lost power. The other recovered the partition, and the keys ended 13 and 21 ms earlier than the checker allows.

**Cause.** A recovered active counts on from its [saved reading](../saved-time.md) of its predecessor's clock, and that reading was from before the pause. Here the node had been ignoring heartbeats for 400 ms, since their sender had a later map, and so might have set its clock. But any reading is up to 250 ms old at a stop, also a node's reading of its own clock. A pause of 200 ms on a lone node took 177 ms off a life.

**Fix.**

- Heartbeats with a later map still show a pause, by their sender's host clock, which is never set.
- A node saves the time at once when it sees a pause of any clock, or first reads a peer's.
- If the log has records from after the saved reading, the partition starts 120 ms behind, in place of 25. That is half of what is left of the 250 ms that a life may gain.

The first and the last each cure the seed alone, with the run unchanged up to the cut.

| Other options, not built | Why not |
|---|---|
| Allow all 250 ms | A second restart would have nothing left for drift. |
| Allow 120 ms at every restart | Tried. It lengthens lives in idle partitions, where nothing is at stake. |
| Put the node's own time in each write of the journal | It would be exact with replicas. It changes the format and the hot path, and does nothing for one copy. |

**Tests.** `TestAPowerCutJustAfterAPauseEndsNoHoldEarly`, of whose twelve runs eleven failed, and `TestAPeerWithALaterMapShowsItsPauseButNotTheSettingOfItsClock`.

**Cost.** A restart of all under writes lengthens lives by about 95 ms more, within the same limit.

**What is left.** The cut may come before the save that follows a pause, within a heartbeat and a sync. A pause of over 120 ms then shortens a life that was given in between, by the rest (`TestKnownIssueAPowerCutRightAfterALongPauseEndsAHoldEarly`). With replicas so long a pause seldom leaves the active its role. The files are the same as if there had been no pause and the cut had come earlier, so with today's files the only other answer lengthens lives without a bound. The exact option above has not been tried. The same window is open for a node that has just met the active, if their clocks are out of step.
