# `baton recover` put all forgotten databases on the same nodes

**Found by** an independent tester of recovery (a model). It was never released.

**How it showed.** Four of seven nodes went back to disks from before twelve databases were used. After `recover`, a node limited to 104 MiB held up to 182, and ten databases refused writes.

**Cause.** Each database was planned alone, from an empty row, so all got the same one.

**Fix.** They are planned together, starting from where their copies are. The peak was then 91 MiB. Planning each alone from its copies was tried first, and left it at 152.

**Test.** `TestAForgottenDatabaseIsPlannedWhereItsCopiesAre`.

**Cost.** None.
