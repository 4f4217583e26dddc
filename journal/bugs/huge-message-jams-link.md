# One huge `PUBLISH` cut a gateway off from a node

**Found by** independent testers of the gateway and of the limits (models).

**How it showed.** A `PUBLISH` of nearly 32 MiB got `UNKNOWN`. The node then closed the link some 40 times a second, until the gateway was restarted. A huge `PUBSUB NUMSUB` did the same for one timeout.

**Cause.** Neither command had its size checked. With a link's header the request passed the node's limit, and a letter is sent again until it is answered.

**Fix.** `PUBLISH` gets the node's own check, which bounds the channel's name, and `PUBSUB` the check that other commands with parts have. Blocking pops, sweeps and a transaction's messages were read for the same gap, and have smaller limits of their own.

**Test.** `TestNoMessageOrSurveyIsTooLargeForALink`.

**Cost.** None.
