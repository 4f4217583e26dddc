# The checker took a moved node to be back before it had its address

**Found by** the simulator: `messages` seed 9300586 at 1114da39 broke `P8 cause`.

**How it showed.** The only copy of a channel's home restarted at a new address, waited 2.5 s for it, and then held messages for 0.8 s while it took other writes. Three scripts that published got `UNKNOWN`, at a timeout of 0.7 s.

**Cause.** The rule was wrong. The manual states both waits, and P8 allows `UNKNOWN` when the outage of a message's home outlasts the timeout. The rule allows for the hold, but counted it from the start of the process.

**Fix.** The simulator records when a node takes a new address. A call that is tied to a message or transaction is excused if the next 0.8 s reach into the last quarter of its timeout. To lengthen the recorded fault would have eased P5 and the rules for pops too.

**Tests.** Four cases of `TestGatewayRules`, from "a message is held at a new address" on. The rule must fail in three.

**Cost.** None.

## It still began too soon

`messages` seed 10 at a3ba3991 broke the rule again. The node took its address at 12.83 s, but had its vote and its partition back only at 13.06 s. The manual counts the hold from then, and so does the node.

The simulator now records the map that recovers a partition, in place of the new address. So a move with no recovery, after which nothing is held, is no longer an excuse. That seed passes with this change alone, and fails with neither record.
