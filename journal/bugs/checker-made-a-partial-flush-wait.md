# The checker wanted a flush that ran in part to wait for its timeout

**Found by** the simulator, as `sweeps` seed 286 at da889a66.

**How it showed.** A `FLUSHALL` beside a full disk got `UNKNOWN` for only some of its slots after 0.8 s, and `P8 answered` said that the gateway had given up early.

**Cause.** One partition had refused its part with `OOM`, and P8 gives that answer to a write across slots that ran in part. The rule knew such a write by its keys, and a flush names none.

**Fix.** A flush may get `UNKNOWN` early only if a disk was full during it, or in the second before.

The first fix went by the reply's text. A second reader (a model) found that a flush which times out gets the same text, so the rule could no longer fail for any flush.

**Tests.** That seed, and five cases of `TestGatewayRules`, from "a full disk refuses part of a flush" on. The rule must fail in four.

**Cost.** None.
