# Large writes to one partition kept a gateway's link from the others

**Found by** a fixer (a model), in a simulated surge.

**How it showed.** With no fault, while writes of 100 KB filled a link, an `INCR` on another partition of that node got `UNAVAILABLE` at its timeout.

**Cause.** A queue that found the link's buffer full waited until that was half empty. But a busy queue sent more with each answer, so it never was.

**Fix.** Nobody sends until then, and the oldest requests go first. That `INCR` takes 0.3 s.

**Test.** `TestLargeWritesToOnePartitionDoNotKeepItsLinkFromAnother`.

**Cost.** None is known.
