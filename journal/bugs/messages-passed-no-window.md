# A surge of messages was left in doubt

**Found by** a tester (a model), on real processes, with no fault.

**How it showed.** 1,000 connections each kept about 1,000 commands under way for 6 s, all for one channel. These are single runs of three nodes and a gateway, on four shared cores.

| Commands | | Served, thousands | `UNKNOWN`, thousands | Another client's slowest write to that partition |
|---|---|--:|--:|---|
| `PUBLISH` | Before | 476 | 275 | It timed out |
| | After | 824 | 0 | 0.29 s |
| A transaction that publishes | Before | 179 | 68 | 0.73 s |
| | After | 308 | 0 | 0.15 s |

**Cause.** The [guard against overload](../gateway-overload.md) knew only the requests that a client puts in a queue itself. A `PUBLISH` goes as a letter, which passed no window and was never withdrawn. A transaction left its window once it was saved, though its node had yet to post its messages, which is the slower part.

**Fix.** A `PUBLISH` waits for its home's window. While its letter has no number it can be refused, as any write can. So it no longer keeps a queue from [skipping its numbers](../long-scripts.md), which had left other clients' writes in doubt after a fault.
A transaction counts until its messages are posted. It has a second window for that, or a home that is out would hold up the partition's other commands.

**A wrong guess** was that holding its room would be enough. The window still grew with each transaction that was saved, and a simulated surge left 4,983 in doubt, down from 35,175. It now grows only with those that are posted, which leaves none.

**Cost.** While a home is out, the transactions that wait for it slow their partition's others that may publish.

**What stays.** A saved transaction's message cannot be refused, so it [passes scripts at its home](message-waited-for-a-script.md). The posting is not paced for a transaction across partitions, one of over 32 KiB, or any at format level 3.

**Tests.** `TestASurgeOfMessagesLeavesNoneInDoubt`, `TestASurgeOfScriptsThatPublishGoesAtThePaceOfTheirMessages`, `TestAMessageBehindALongScriptIsHeardOrRefused` and `TestAMessageThatAnOutageKeptFromBeingSentIsRefused`.
