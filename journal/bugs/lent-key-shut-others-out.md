# A lent key shut others out of its partition

While a transaction's home was out, 100 clients of one key that it had borrowed made the lender's other keys `UNAVAILABLE` through their gateway. A `BLPOP` of that key with a timeout of 1 s had no answer after 30 s.

| Cause | Fix |
|---|---|
| A node handed back one client's request every 40 ms, so 45 clients used up the timeout of all behind them. | The refusal lists every queued request that names a lent key, and the gateway sets them aside together. |
| The first timeout made the gateway take the partition for out, and send one write at a time. A lone request was never handed back. | It is, and that refusal shows that the partition serves. |
| A write that was sent twice keeps its number. Each hand-back sent the later ones twice too, so that never ended. | No number is given out until those are answered. Writes still wait for that, up to one timeout. |
| Near the first request's timeout only plain commands passed it, a rule meant for slow scripts. | All pass one that waits for a loan. |
| The wait of a pop was answered while its key was lent, so the gateway sent a write, which it cannot give up. | The wait itself waits for the loan. |

On seven real nodes with 100 such clients, the slowest command on another key went from an error after 1.8 s to 0.04 to 0.21 s, in one run of each.

Handing back at once whatever meets the same loan would need no list, but resends the queue for each client, which is quadratic. Setting aside by slot would starve the keys that share the tag.
A key that a script does not declare is still found one request at a time.
