# At format level 4, v0.3.0's `baton recover` tore transactions without asking

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** It exited with 0, and left 0 seats for 50 payments.

**Cause.** Only the tool looks for torn transactions, and the nodes obeyed any tool.

**Fix.** The request names the tool's level. That of 50838410 names none and must go on working, so a node tells it from v0.3.0's by the dry run that it makes before each try (`internal/node/recover.go`). Nodes of 50838410 still obey both.

**Test.** `TestOnlyAToolThatLooksForTornTransactionsMayRecover`.

**Cost.** The tool of 50838410 needs one more try. That of v0.3.0 gives up after about 30 s, in its own words: that the cluster has no controller.
