# A handover lost loaded scripts

**Found by** an independent tester (a model).

**How it showed.** A script was loaded at the old gateway after its successor's briefing, on a connection that never moved. Once the old one had ended or crashed, `EVALSHA` got `NOSCRIPT`.

**Cause.** Scripts went to the successor only at the briefing, with a connection, and on request. The old gateway ended without sending the rest. And the supervisor dropped a crashed gateway's scripts if it had no connections and another gateway had the ports.

**Fix.** The old gateway sends the rest once it has stopped. The supervisor offers the scripts of any gateway that did not end cleanly. Of those, the other takes only the ones that the two had not exchanged, or it would undo a flush.

**Test.** `TestAScriptOutlivesTheRetiredGatewayThatLoadedIt`, which fails with v0.5.0.
