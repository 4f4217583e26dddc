# A surge of transactions with large messages got `UNKNOWN`

**Found by** an independent tester of the clients (a model).

**How it showed.** 300 clients sent `MULTI`, `INCR`, a `PUBLISH` of 300 KB and `EXEC`, to nodes that each took 400 Mbit/s. With no fault, about 260 of 790 that started got `UNKNOWN`.

**Cause.** A heavy request left its link's window once it was saved, so nothing bounded the messages that were on their way between nodes.

**Fix.** Heavy requests that may publish have a window of their own, and count against it until their messages are posted. Three runs then gave 708 to 748 replies, and no `UNKNOWN`.

**Test.** `TestASurgeOfTransactionsWithLargeMessagesLeavesNoneInDoubt`.

**Cost.** A channel's home that is slow holds up a user's other transactions and scripts of over 32 KiB that may publish.
