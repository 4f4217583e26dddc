# Writes of an abandoned load landed after the next had begun

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** When the source's link broke in mid-snapshot while Baton stalled, a few keys that the source had deleted stayed, in 12 of 98 rounds.

**Cause.** A failed load sent its open bundles and closed its connections without waiting, so those writes were in doubt while the next load deleted keys.

**Fix.** A failed load drops what it has not sent, and waits for the replies to the rest.

**Test.** `TestAnAbandonedLoadLeavesNothingBehind`.

**Cost.** None.
