# The way back sent newer Redis a stream that crashes it

**Found by** an independent tester of what Baton assumes of other software (a model).

**How it showed.** A stream with a string of 16,378 bytes and an entry of 4,000 fields went back with exit 0. Redis 8.12.0 then crashed at the first `XRANGE`.

**Cause.** Every Redis from 8.8 on was taken to read the listpack form of 8.8.0. By the tester's reading of its source, 8.8.5 and 8.10.4 went back to the earlier form.

**Fix.** Only the releases that are known to read that form are sent it. For any other the way back stops, as the manual says.

**Test.** `TestOnlyServersKnownToReadEveryPayloadAreSentOne`. No Redis after 8.8.0 was run.

**Cost.** None.
