# Fields that were due held commands up, or kept them from ever ending

**Found by** an independent tester of commands (a model), and by a reading of the journal (by a model).

**How it showed.** While 50,000 fields a second expired in a hash of 2 million, an `HVALS` was run and thrown away for 25 s. With 1.5 million due at once, `HGETALL` took longer than a gateway's timeout, and so did the requests behind it.

**Cause.** A run expires at most 8,192 fields, and is repeated if more are due. But it first did all its work, during which more than that fell due.

**Fix.** A run ends as soon as it has left a field due. The job remembers that hash, and later runs expire its fields before anything else, so a long script that comes to it last converges too.
`HGETALL`, `HKEYS`, `HVALS` and `HSCAN` pass over due fields and do not wait, nor do `EXPIRE` and `PERSIST`. That is safe for the reason that it is for `HLEN`: they log some expiries, and no later active's clock is behind that record.

**What remains.** A command that removes, replaces or copies the hash, and `HRANDFIELD`, still wait for the due fields, whose expiries consumers are owed first.
For one that removes, replaces or renames the hash, the only way not to wait is to drop those expiries, which would break P9. `COPY`, `DUMP` and `HRANDFIELD` could pass over due fields; that was not tried. The case is `e2e/known/delete_waits_for_due_fields.py`.

**Tests.** `TestAJobDoesNoWorkThatDueFieldsWouldUndo`, `TestListingFieldsDoesNotWaitForTheDueOnesToExpire`.

**Cost,** not measured: while over 8,192 are due, those four commands look up each field's deadline.
