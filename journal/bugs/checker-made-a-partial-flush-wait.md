# The checker wanted a flush that ran in part to wait for its timeout

**Found by** the simulator, as `sweeps` seed 286 at da889a66.

**How it showed.** A `FLUSHALL` beside a full disk got `UNKNOWN` for only some of its slots after 0.8 s, and `P8 answered` said that the gateway had given up early.

**Cause.** P8 gives that answer to a write across slots that ran in part. The rule knew such a write by its keys, and a flush names none.

**Fix.** A flush with just that answer is judged like other such writes.

**Test.** That seed.

**Cost.** None.
