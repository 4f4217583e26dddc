# A surge through many gateways left writes in doubt

**Found by** running the surge through 16 gateways, where every check had used one.

**How it showed.** With no fault, thousands of writes got `UNKNOWN`, and the elements that they had popped were lost.

**Cause.** Each partition's window had a fixed least size in every gateway, and nothing bounded their sum. The nodes were sent more than they answer in a timeout.

**Fix.** A link's windows share a credit that follows its node's answers. [credit](../credit.md) has the design.

**Test.** `TestASurgeThroughManyGatewaysLeavesNoWriteInDoubt`, `TestAFaultInASurgeLeavesNoWriteInDoubt` and `TestALinkThatSuddenlySlowsLeavesNoWriteInDoubt`.

**Cost.** About 70 instructions for each command in a gateway.
