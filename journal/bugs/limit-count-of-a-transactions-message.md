# `PUBLISH` in a transaction counts only the subscribers that its node knows

**Found by** a reading of the manual (by a model).

**How it shows.** On five nodes, one subscriber heard the messages of 16 transactions, and 7 of them counted 0.

**Why it stays.** This was reasoned through, and not built. A script uses the count while it runs, and a transaction's reply is saved with it, both before the message goes to its home. To ask the home first would make each such write wait for a second partition, and fail with it. To tell every node of every subscription would make each `SUBSCRIBE` wait for all nodes. Neither would make the count exact, since a subscriber can come or go before the message is published. Nor can a node know at once that a gateway's subscriber has left.

**Test.** `e2e/known/transaction_counts_no_far_subscriber.py` is expected to fail.
