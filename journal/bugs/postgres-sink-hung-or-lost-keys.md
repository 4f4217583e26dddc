# The PostgreSQL sink hung, refused its own tables, and lost keys

**Found by** an independent tester of the examples (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One of two sinks froze in a batch, and the other then stored nothing, in any partition. | The frozen one kept its rows' locks. PostgreSQL's idle timeout does not apply inside a pipeline. | A process whose token is above a row's ends the transaction that has locked that row. New rows are made outside the batch, so that their holder can be seen. | `TestThePostgreSQLSinkEndsTheTransactionOfAProcessThatItDeposes` |
| PostgreSQL's machine was reset, and the sink still waited after 90 s. | It set no keepalive, and `baton follow` gave a program no time limit. | Short keepalives. A program that gives no `ack` in 30 s is started again. That time doubles at each silence, so a slow batch still gets through. Both `CHANGES.CONSUME` examples had the same wait, and now have a timeout. | `TestASilentProgramIsStartedAgainWithMoreTime`. The timeouts of the three examples have no test. |
| A second cluster's changes were acknowledged into the first one's tables. Dropping those, as advised, lost them. | The cluster's id was compared only in a batch's own partitions, and the advice left out `baton forget`. | It is compared with the whole table before anything is stored. | `TestThePostgreSQLSinkStoresNothingBesideAnotherClustersKeys` |
| In a `SQL_ASCII` database it took its own tables for another cluster's. | psycopg gave the id as bytes. | The id is compared in SQL, and the connection uses UTF-8. | `TestThePostgreSQLSinkTakesADatabaseInSQLASCII` |

**Cost.** Three more round trips to PostgreSQL for each batch, not timed. A program that took over 30 s for a batch is now interrupted before it gets the time.

The sink cannot tell that its tables have gone back to a backup, since `--prefix` leaves gaps in the sequence numbers too. The manual says to forget the name then.
