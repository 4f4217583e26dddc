# Decoding 2.6 MB of JSON passed the limit on live memory

**Found by** an independent tester of commands (a model).

**How it showed.** `cjson.decode` of 45,000 rows got "script used too much memory". The same rows fitted if they were decoded in parts.

**Cause.** What a running builtin allocates is added to the census, which cannot find it yet. That sum kept each table's outgrown parts. `gsub` kept each capture that it had copied, in the same way.

**Fix.** A builtin is charged only a table's net growth, which covers `cmsgpack` and commands' replies too. `gsub` gives a capture back.

**Test.** `TestWhatABuiltinHasDroppedIsNotCountedAsLive`.

**Cost.** None.
