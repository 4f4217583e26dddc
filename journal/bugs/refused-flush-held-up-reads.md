# After a refused flush, phpredis read healthy keys as missing

**Found by** an independent tester of a node's connections (a model). It was never released.

**How it showed.** With no controller, `FLUSHALL` was refused. For 500 ms that connection's reads got the same `TRYAGAIN`, which phpredis's cluster client returns as `false`.

**Cause.** The refusal lingered on every partition, for reads too, in case the rest of a pipeline was late.

**Fix.** It holds up only writes, which are what could be wrongly flushed.

**Test.** This fix and its test gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAnOutageGivesNoErrorThatClientsResend`.

**Cost.** A read that arrives late behind a refused flush sees the keys as they still are.
