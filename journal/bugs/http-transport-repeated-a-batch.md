# The HTTP transport repeated a batch, and a snapshot's list came out too long

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** An endpoint stored a batch, and its connection broke before the answer. The sink ended with 59,002 elements in a list of 50,000, and `baton follow` exited with 0.

**Cause.** Go's transport sends a request again by itself if it has an `Idempotency-Key` and its connection had been used before. The sender saw one try, so it did not [send the list again](repeated-batch-around-a-snapshot.md).

**Fix.** The request's body cannot be rewound, so every repeat is the sender's. Kafka's client also repeats by itself, but as an idempotent producer.

**Test.** `TestAnEndpointGetsNoRepeatThatTheSenderDoesNotKnowOf`.

**Cost.** A batch that meets a connection just as the endpoint closes it waits about 50 ms, and is logged as a failure.
