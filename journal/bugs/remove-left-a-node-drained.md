# `baton remove` left a node drained when it was refused, and said nothing of its orphans

**Found by** an independent tester of the operator's tools (a model), as leads.

**How it showed.** A removal that was refused after its drain, as when another partition was waiting, left the node without roles and did not say so. One that succeeded ended status's warning about the node's orphans, and the next step is often to delete its folder.

**Cause.** The drain and the removal are two requests, and the second is judged only after the first. Status warns only of the nodes that are in the map.

**Fix.** A refusal calls off the drain that the command began. The command, and its dry run, tell of the node's orphans.

**Tests.** `TestARemovalThatIsRefusedCallsItsDrainOff` and `TestARemovalTellsOfTheNodesOrphans`.

**Cost.** The copies move back, and move again at the next try. Run `baton drain` first to avoid that. A node that is down cannot report its orphans.
