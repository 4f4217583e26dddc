# Streams kept the first user's reach after `AUTH` as another

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** A connection opened a stream or a listener, and logged in as a user with prefixes. It went on getting every key, even after the first user was removed.

**Cause.** Rights are checked when a stream opens, and `AUTH` only swapped the connection's.

**Fix.** A connection cannot change its user while it has streams, a listener, a transfer, or tagged requests or watches. Closing them instead would leave a consumer reading nothing without a word.

**Test.** `TestAConnectionCannotTakeItsStreamsToAnotherUser`.

**Cost.** Such a connection must send `RESET` first.
