# Several of the checker's excuses were too wide

**Found by** a reader of the checker (a model).

| Excuse | It allowed | It now needs |
|---|---|---|
| `UNKNOWN` where a transaction or message was stuck | Any fault of the last 5 s, though the partition served others | A fault that lasted until 1.5 s before the last of those |
| A tenth more time, for a command across slots or one behind such | Any earlier `UNKNOWN` on the connection | One in a partition that they share, and that has not served the connection since |
| A sweep hides a key that is due | Any deadline, however far off | That the key's lifetime can have run out by the sweep's end |
| A stopping gateway gives a pop up | Any pop, after nine tenths of the wait | The whole wait, and a list that may have had an element |

**Tests.** Rows of `TestGatewayRules`, and `TestASweepMayHideAKeyOnlyOnceItCanBeDue`.

**What stays.** The excuses for a late pop and for a reply past half of `history-age` are just what the manual says. That for a refused write which a recovery revives covers only the range that the simulator saw revived, and is a known issue.
