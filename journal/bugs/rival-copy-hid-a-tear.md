# A rival copy hid a torn transaction

Both partitions of a transaction were lost, and started afresh. Later the home's first copy came back, and `baton recover --keep` took it without a word about transactions, though the lender had no part of this one.

The check made two assumptions, and a second recovery breaks both: that a log which is long enough, and of a late enough epoch, has a given record; and that only the partitions being recovered can lack one.

| Option | Verdict |
|---|---|
| Ask whenever `--keep` is given | An old disk can come back with no rival in sight. |
| Look the record up in the failover log | Its branch may be pruned, and two lines of maps can use one epoch. Nor does a loan show that its return is there. |
| Each tie names the other log's last recovery | Chosen. It takes one byte until there has been one. |

If a need names another recovery than its log's last, and either partition is being recovered, the tool asks. That can be a false alarm, for two partitions that have had no transaction since a restore or a recovery.
