# A transaction can be saved without its messages

**Found by** a reading of the journal (by a model). **Open.**

**How it showed.** A gateway was killed three times while 16 clients ran `MULTI`, `SET`, `PUBLISH`, `EXEC`. In two runs, 9 and 28 saved transactions were never heard of. None had been acknowledged, and P9 states the limit.

**Cause.** A message's home is in general another partition, so it is a second write, made by the gateway or node that holds the client's connection.

**What was considered,** and not built:

- *A node posts the mail of a dead gateway's stored replies,* which are saved with the transaction. It cannot tell which of them the gateway had posted, so subscribers could hear a message twice, and minutes late. P9 forbids both.
- *An outbox:* the transaction's active delivers the mail, and the home drops repeats by partition and record. That is the real fix. It needs a new kind of record, a table in every snapshot, delivery that resumes at each role change, and history that is kept until then. A connection's plain `PUBLISH` would also have to be ordered against it.
