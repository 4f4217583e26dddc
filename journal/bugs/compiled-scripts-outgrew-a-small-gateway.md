# Cached scripts took a small gateway past its memory

**Found by** an independent tester of users' rights (a model).

**How it showed.** A user who may only read sent 66 scripts of 250 KB, made of small functions. A gateway in 256 MiB reached 321–339.

**Cause.** The cache counted only sources, and the compiled form can be 15 times as large. Nodes have the same cache.

**Fix.** Each of its two shelves also counts compiled bytes: up to 32 MiB, and on a gateway up to an eighth of `--buffer-limit`.

**Test.** `TestACacheKeepsToItsMemoryWhateverItsScriptsCompileTo` measures the heap. The tester's case now peaks at 125 MiB.

**Cost.** Large scripts get `NOSCRIPT` sooner.
