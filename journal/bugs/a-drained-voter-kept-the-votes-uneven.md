# A drained voter that was switched off kept the votes uneven

**Found by** an independent tester of the nodes (a model), in [the fix for uneven votes](first-zone-kept-most-votes.md).

**How it showed.** A cluster grew zone by zone past 101 nodes, while one voter was drained and stopped. The first zone kept 52 votes, and its loss stopped every partition.

**Cause.** Votes move only while every voter is up, and one that is down loses its vote once it is away. A drained node is never away.

**Fix.** A drained voter that is down passes its vote on at once, if all 101 are in use and another node has none.

**Test.** `TestADrainedVoterThatIsSwitchedOffPassesItsVoteOn`. The tester's case ended with votes of 42, 29 and 30, and held, in one run.

**Cost.** Restarting such a node costs two changes of voters.
