# Commands that were overruled or interrupted said what was not so

**Found by** two independent testers of the operator's tools (models).

**How it showed.** Beside `baton copies 1`, `copies 3` said that every partition had 3 copies. A `drain` beside an `undrain` never returned. An interrupted `remove` said that the cluster would carry on, and the node stayed.

**Cause.** Only `move` checked that its request was still in force. `remove` is two requests, and sends the second itself.

**Fix.** Each waits only while its setting is in force, and fails once it has not been for as long as a map can lag. An interrupted `remove` says to run it again.

**Test.** `TestACommandThatIsOverruledOrInterruptedSaysSo`.

**Cost.** None.
