# Guessing a nameless client's library gave others wrong answers

**Found by** an independent tester of clients (a model).

**How it showed.** After a planned move, an ioredis from before 5.8 applied 20 `RPUSH`es in random order. While a partition was down, phpredis's cluster client read its keys as missing. redis-py 4.3 never left an empty node at a dead node's address.

**Cause.** [An earlier fix](clients-resent-whole-pipelines.md) took a nameless client for redis-rb if it wrote in lower case, and else for redis-py, and gave it `TRYAGAIN` for `MOVED` or `CLUSTERDOWN`. ioredis resends after that by way of random nodes, phpredis returns `false`, and redis-py fetches no map.

**Fix.** Both guesses are gone. These clients send the same bytes, and each pair needs opposite replies. A code such as `CLUSTERDOWN:` would suit both phpredis and redis-py, but not the clients that match the whole word, such as our own. The recommended settings make redis-py name itself.
A third guess stays: a first `hello` in lower case is go-redis. A nameless ioredis 6 sends that too, but [then `info`](ask-crashed-ioredis.md).

**Test.** This fix and its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAPipelineIsRedirectedWholeOrNotAtAll`.

**Cost.** redis-rb's direct pipelines repeat as often as before the guess, and so do those of redis-py 4.3 on its default options.
