# Permits ended although half the voters were connected

**Found by** a reading of the journal (by a model), and then shown in the simulator.

**How it showed.** Of 36 or 100 voters, the half that polls first was frozen. The rest could elect nobody, and their permits ended after 9 s, so they served nothing.

**Cause.** Above 16 voters, turns to poll begin half a second apart. Only fourteen begin before the permits end, and all of those can belong to voters that are gone.

**Fix.** A voter that nobody has polled for 1.5 s goes by a second timetable too. After the first six turns, twice as many begin at each gap, so all 101 have begun a second before the permits end. The first live poller silences the rest.

**Test.** `TestPermitsOutlastTheLossOfTheHalfOfTheVotersThatPollsFirst`.

**Cost.** If the first pollers are gone, or take over 3 s to be heard, more poll at once. A voter that the map has down still takes no turn.
