# At level 3, a node's late message passed one that it had forwarded

**Found by** the simulator, as `messages` seed 119 at f959443d.

**How it showed.** A direct client pipelined two transactions that publish, and both got `UNKNOWN`. Subscribers heard the second before the first.

**Cause.** The first was forwarded, and the second ran on the node. A message in its turn is barred by a forwarded doubt. One that is posted late, once its write turns out to be saved, did not look.

**Fix.** Late mail waits until the connection's forwarded doubts are settled.

**Test.** `TestLateMessagesOfANodeDoNotPassThoseThatItForwarded`.

**Cost.** Such a message is up to a second later.
