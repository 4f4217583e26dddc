# One slow partition held up all large transactions that publish

**Found by** an independent tester of the gateway (a model).

**How it showed.** While 24 clients sent transactions of 100 KiB whose keys or channel were out, like ones on healthy nodes went from 4 to 454 ms.

**Cause.** [An earlier fix](large-messages-were-left-in-doubt.md) gave them one window for the whole cluster.

**Fix.** Each pair of nodes has a small one: the node of the keys, and that of the first channel. With a larger least size and a link's rate of growth, the earlier bug came back.

**Test.** `TestLargeTransactionsThatPublishPassThoseOfASlowNode`.

**Cost.** A burst on one pair starts with fewer at once. A script's channels are not known, so a node's large scripts that may publish share a window.
