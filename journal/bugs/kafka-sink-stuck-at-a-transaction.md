# One transaction stopped a Kafka sink for good

**Found by** an independent reviewer of the code (a model).

**How it showed.** With a topic that takes 100,000 bytes, an `MSET` of 200 small records ended every run with `MESSAGE_TOO_LARGE`, whatever `--batch-bytes` was.

**Cause.** The topic's limit is on a batch of records, and a transaction went as one of up to 1 MB.

**Fix.** It is produced in parts within `--batch-bytes`, each after the one before has been accepted.

**Test.** `TestKafkaGetsALargeTransactionInSmallBatches`, against franz-go's fake brokers.

**Cost.** A round trip for each part.
