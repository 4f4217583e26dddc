# The import and the way back failed once their first nodes had been replaced

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three nodes joined, and the first three were removed. The way back stalled for good at the next key that it had to copy, and a complete import exited with 1.

**Cause.** Their streams and writes follow the map. But they asked for the status only at the addresses that they had learned at the start.

**Fix.** `client.Tracker` keeps those addresses current.

The test also showed `baton remove` failing with "no node answers", once in five runs. From the code: the leaving node hangs up after the others have said that there is no controller, and only the last error counted. A request is repeated if any node said that.

**Test.** `TestTheImportAndTheWayBackOutlastTheirFirstNodes`, `TestARequestIsRepeatedIfAnyNodeHadNoController`.

**Cost.** Each such process asks for the status once a second, and less often above 100 nodes. Not measured.
