# A broker that did not know its topic yet ended a Kafka run

**Found by** an independent reviewer (a model), by reading, and then shown against a fake broker.

**How it showed.** A few `UNKNOWN_TOPIC_OR_PARTITION` answers in a row, as a broker may give while it starts, ended `baton follow --kafka` with an error. Nothing was lost.

**Cause.** That answer was always taken for a mistyped topic.

**Fix.** It ends the run only until the topic has first taken records. After that it is retried like any passing error.

**Test.** `TestATopicThatKafkaHasKnownIsWaitedFor`.

**Cost.** A run whose topic is deleted goes on trying, and logs each failure.
