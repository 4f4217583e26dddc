# Fields that were due held commands up, or kept them from ever ending

**Found by** an independent tester of commands (a model), and by a reading of the journal (by a model).

**How it showed.** While 50,000 fields a second expired in a hash of 2 million, an `HVALS` was run and thrown away for 25 s. With 1.5 million due at once, `HGETALL` took longer than a gateway's timeout, and so did the requests behind it.

**Cause.** A run expires at most 8,192 fields, and is repeated if more are due. But it first did all its work, during which more than that fell due.

**Fix.** A run ends as soon as it has left a field due. The job remembers that hash, and later runs expire its fields before anything else, so a long script that comes to it last converges too.
`HGETALL`, `HKEYS`, `HVALS`, `HSCAN`, `HRANDFIELD`, `DUMP` and `COPY` pass over due fields and do not wait, nor do `EXPIRE` and `PERSIST`. That is safe for the reason that it is for `HLEN`: they log some expiries, and no later active's clock is behind that record.

**The wait that stays.** A command that removes, replaces or renames the hash still waits for the due fields, whose expiries consumers are owed first. Only a delete of a hash that has no other fields does not, since that hash is as good as gone.
With two million due that takes 5 s, and a gateway gave up after 1.8. The node already handed such a write back to let others pass. It now says that the write has got further, and the gateway starts its timeout afresh, so no number of fields fails it.

| Also considered | Verdict |
|---|---|
| Drop the expiries, as Valkey does | A consumer that frees seats by them would silently miss some. |
| Log them with the delete, and skip the removals | Not built. One record holds about a million, so it only moves the limit. |
| Prefetch the descents of 16 fields at a time | Built, and taken out in the next commit. In three pairs of runs of `BenchmarkExpireMillionsOfFields` on a busy machine a field took 1.8 to 2.6 µs, against 2.2 to 2.7. We had guessed at 0.7. Each field needs two leaves of 1 KiB, and the time moved into the prefetches. |

**Tests.** `TestAWriteOutwaitsAnyNumberOfDueFieldsAndOthersPassIt`, `TestAJobDoesNoWorkThatDueFieldsWouldUndo`, `TestListingFieldsDoesNotWaitForTheDueOnesToExpire`, `TestPickingAndCopyingDoNotWaitForDueFieldsToExpire`.

**Cost,** not measured: while over 8,192 are due, those commands look up each field's deadline. `HRANDFIELD` does that only if an eighth of the fields are due, since it is otherwise quicker to wait.
