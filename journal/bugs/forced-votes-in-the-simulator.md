# Six bugs around forced votes

**Found by** the simulator's family `recovery`, in its first 5,000 seeds, and by telling the voters of `votes` and `membership` when their disks are empty. None was in a release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `baton recover` elected nobody, however often it was run | A voter that had restarted earlier supported no log behind one that was since lost. It counted as voting, so it ignored the command. | Such a voter obeys it too, and goes by fresh reports. | `TestForcedVoteLowersAFloorThatNobodyReaches` |
| Two lines had one number, or the earlier had the higher | For 17 s after a line began its index plus the fixed step was ahead of the clock, and for 18 hours its epoch was. | Indexes go by the clock whenever it is ahead, and else by the term. Epochs also gain the seconds since the last line. | `TestTheLaterOfTwoLinesFromOneMapOutnumbersTheOther` |
| A line's first map was published, and vanished in a crash | The leader announced it before writing it. The old line went on, with maps that seem older to anybody who had seen that one. | It is written first. | `TestANewLineIsOnDiskBeforeAnybodyHearsOfIt` |
| Restarted voters waited for ever, with one bad disk | They needed the report of an emptied node that was being made a voter, did not know it, and so never collected its own. | The report of the voter that a change adds counts for that change. | `TestAnEmptiedNodeThatIsBeingAddedHoldsUpNobody` |
| After a second disaster the map went back with no new line | A forced voter with no log took up the present line as if it were new, and so lost its doubt. | Only a line's first map ends the doubt. | `TestTakingUpALineThatIsUnderWayEndsNoDoubt` |
| Status said for ever that a voter had lost its map | A voter that was forced before it had a map set that message, and nothing cleared it. | Only one that abstains sets it. | The family itself, in about one seed of fourteen |

**Cost.** A new line begins one sync later. Not measured.
