# Scripts paid for work that they did not do, and not for some that they did

**Found by** an independent tester of commands and scripts (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 200 `LREM`s at the head of a list of 100,000, or 100 `SINTER`s of a small set with a large one, "ran for too long" after 0.15 s. | They were charged for the whole of every key. | A search of a list gets back what it did not visit. An intersection's size follows its smallest key, and a difference's its first. | `TestAScriptPaysForWhatItsCommandsVisit` |
| An endless loop of `BITOP` with 6,000 sources of 1 MiB held its partition for minutes. | Past 5,000 arguments the keys' sizes were skipped, as "heavy already". Scripts took that as the cost. | Only the test for an event loop takes that short cut. `BITOP`'s sources are bounded, as a union's are. | `TestACommandOfManyKeysIsMeteredAndBounded` |

**Cost.** A script's last search may overrun its budget by one pass over a list. A `BITOP` of over 16 GiB is refused.
