# A slow node kept getting its roles back

**Found by** a run on sixty machines.

**How it showed.** A node whose host took much of its time was found slow nine times in five minutes. Each time its partitions waited for it, and then changed roles three times.

**Cause.** It kept up while it had no roles, and for some time after it got them back. Strikes lapse after 10 s, so it was held back for 1 s each time. Even the longest penalty, of 30 s, is shorter than the minute after which spares stand in.

**Fix.** Four such findings over two minutes or more make a series. The node is then kept out for as long as the series has lasted, and an hour at most. A restart ends that. At most a third of the nodes are kept out so, since an overloaded cluster would otherwise shed them one by one.
A node that is slow 30 s after each return now loses its roles 7 times in 20 minutes, where it did 38 times, and later once an hour. That is on the controller's policy alone; it was not run on such machines again.

We did not just lengthen the 10 s. Three hiccups in a minute would then cost a sound node 30 s, and a bad one would still come back every 30.

**Test.** `TestANodeThatIsSlowWheneverItHasRolesGetsThemEverMoreRarely`, and the three beside it.

**Cost.** A node that recovers may stay out for as long as it was troubled. With no node to spare, its partitions have two copies meanwhile. A new controller knows of no series, and takes two minutes to find it again.
