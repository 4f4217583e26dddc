# A stopping controller failed nobody over

**Found by** an independent tester of the control plane (a model). The controller got `SIGTERM`, the voter that it picked to follow it froze, and that node's partitions were out for 10 s.

**Cause.** Raft takes no proposal while it hands over. The controller resigned again before each proposal, and always to the same voter, which only a proposal could mark as down.

**Fix.** It resigns only when it has nothing to propose. Any controller that resigns gives a successor two timeouts, then works on, and later asks the next voter.

At first it asked the next at once. Each attempt puts off Raft's check for a majority, so a controller that was cut off never stepped down, as an existing test showed. It now waits for that check. The simulator met this too (family `messages`, seed 278, at 65b8e4b3). Both other nodes moved to new addresses, and the controller resigned 2,183 times. As it still led, it refused them as "running at another address". That run settles with only this change added.

**Tests.** `TestAStoppingControllerFailsItsFrozenSuccessorOver`, `TestAControllerThatIsCutOffStepsDown`.

**Cost.** None measured.
