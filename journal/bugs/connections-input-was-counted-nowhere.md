# Thousands of unfinished requests took a node or a gateway past its memory

**Found by** a reading of the journal, and shown by two independent testers (all models).

**How it showed.** 4,000 clients were each part-way through a `SET` of 240 KB. A node sized for 512 MiB reached 1.1 GiB with no data, and a gateway with `--buffer-limit 128MiB` reached 1.25 GiB. Nobody was slowed or closed.

**Cause.** Every connection could keep an input buffer of 256 KiB outside the limits, which is 4 GiB at the default `max-connections`.

**Fix.** Only the first 64 connections of each worker that need it may keep that much. The others keep 32 KiB, and treat a longer request as large: a node has it wait for the allowance, and a gateway charges it. The node then reached 164 MiB.
Charging every connection past 32 KiB was rejected, since a few busy pipelines would have used up a small node's allowance for good.

The gateway still reached 820 MiB. It charged at the end of a round and closed in the next, so all buffers doubled first. It now does both at once, and reached 445 to 466 MiB, of which half is garbage.

**Tests.** `TestUnfinishedRequestsOfManyClientsFitTheContainer` and `TestUnfinishedRequestsOfManyClientsCountAgainstTheBudget`.

**Cost.** Past those 64, a connection reads 32 KiB at a time, and its longer requests can wait behind others' stalled uploads. Not measured.
