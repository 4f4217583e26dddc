# `baton recover` erased the last copy on a node that was loading at a new address

**Found by** an independent tester of the operator's tools (a model). [The earlier fix](recover-asked-one-side-of-a-split.md) had left this open.

**How it showed.** A partition's three nodes died, and one was started on its folder at a new address, as any pod is. While it was loading, `recover` started the partition empty, and its 3,000,000 keys were erased.

**Cause.** The tool asked each missing node at the address in the map, which changes only once the node has loaded. The other nodes knew its new peer address, but the tool never asked them.

**Fix.** It also has a node of the cluster call each missing one, at the address that it has claimed or last called from. A node answers that call from the start of its load.

Asking every address in `--addr` was rejected unbuilt: a node that is loading does not say who it is, and the operator may not have listed it.

**Tests.** `TestANodeThatIsLoadingAtANewAddressIsReached`, `TestRecoverWaitsForANodeThatOnlyTheClusterReaches`.

**Cost and limits.** One more request for each missing node. A node that has moved is not seen until it has called the node that is asked, or its claim has spread there.
