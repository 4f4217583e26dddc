# Status called serving partitions down

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** Only the link between the controller and one voter was cut. Status showed that node as down and its partitions as not serving, while they took writes.

**Cause.** Such a voter gets the map, and reports, through another. The census asked each voter for its subscribers, but left out those that vote.

**Fix.** While there is a controller, the census takes in every subscriber.

**Test.** `TestStatusReachesANodeThatIsCutOffFromTheController`.

**Cost.** None.

**A path that loses only large packets** showed the same, as another tester found. The node's short reports reached the controller, so it stayed up, but its census did not.
The controller now asks another node about the voters that are up and have not answered, which can take a quarter of a second more. `TestStatusReachesAVoterWhoseAnswerDoesNotReachTheController` shows it, with a slow path.
