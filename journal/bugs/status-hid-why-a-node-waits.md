# Status did not say why a replaced node waits, unless its address came first

**Found by** `TestOriginalsSayHowToTakeThePlaceOfLostSuccessors`, which failed now and then.

**How it showed.** Two replaced nodes were started again, and logged what to do. For 30 s, status only said that they were down.

**Cause.** Such a node talks to no peer, so only its own status has its problem. With no controller, a client asks every address but kept one answer, the first.
The test usually asked a replaced node first. But if the survivor still took itself for the controller at the first poll, all later polls began there.

**Fix.** With no controller, a node that the kept answer lists as down gets the problem that it gave in any other answer.

**Tests.** `TestStatusWithNoControllerSaysWhyANodeKeepsApart`. The first test now also asks with the survivor's address first.

**Cost.** None: those answers were fetched already.
