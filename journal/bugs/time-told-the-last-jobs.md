# A node's `TIME` told the time of the client's last job

**Found by** `TestEveryReportedMomentSurvivesAStormOfArchivers`, in two CI runs of two. A mark seemed to lack writes that had been acknowledged before its time.

**Cause.** The test dates each write by `TIME`. A job left its transaction in the connection's call, and a later `TIME` took its time from that, with no lock. Each command used to replace it. With direct clients on the short way, it stayed for hundreds of milliseconds.

**Wrong guesses.** After the first failure, two races in the naming of marks were blamed, from reading alone. Running the test against v0.4.1 and this code, three times each, showed at once that it was new.

**Fix.** A job clears its transaction from the call when it ends.

**Test.** `TestANodesTimeIsNotThatOfTheClientsLastJob`, in which `TIME` stood still for 3 s before.
