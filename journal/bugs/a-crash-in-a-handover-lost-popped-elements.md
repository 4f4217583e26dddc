# A crash in a handover or a takeover lost popped elements

**Found by** the second reader of [the fix for plain crashes](a-gateways-crash-lost-popped-elements.md).

**Cause.** For some time in each move, no trail told of the connection.

- The supervisor threw a store away when its gateway retired, or crashed beside another. So the connections that had yet to move were closed, and so were those that a crashed successor had taken.
- A gateway broke a trail before it sent the connection on, and the successor began one only at the next pop.
- The supervisor closed a dead gateway's store as soon as it had sent it to the next. That one's trails stayed broken until all that it had inherited was repeated.

**Fix.** One rule covers all three (`cli/handover/store.go`). Whoever gives a connection up, by a handover or by dying, leaves its trail whole. Whoever is to serve it copies that into a trail of its own, and then has the supervisor swap the old name for the new. Only one swap can succeed. So the supervisor offers a dead gateway's store to every gateway, running or new, and keeps each connection until it is claimed or closed.

- A gateway that takes a connection back from a failed successor claims it too, since the successor may have claimed it and died before it said so.
- A name is never used twice. With slots for names, a slow successor could claim a later connection's.
- A successor has its ports kept before it says that it is ready. One that has none yet when the serving gateway dies is killed and replaced, since it would wait 30 s for the dead one.
- An inherited trail does not advance until all its replies have been repeated. Each is logged again then, so it is complete from any later mark.
- A read of several slots that runs again makes the logged replies behind it stale. They are struck from the log, or a second crash would give them.

**Other designs.**

| Design | Why not |
|---|---|
| Close connections in transit, which are quiet | One may be halfway through a pipeline of pops. A stock client throws away the half that it has had. |
| Move every kept connection through the supervisor, as after a crash | The successor would have to read its predecessor's trails, whose layout changes between releases. |
| Tell the right trail by the kernel's counts of bytes | A successor can run inherited input without reading or writing a byte. |

**Cost.** Two round trips to the supervisor for each kept connection in a handover, and one after a crash, 64 at a time.

**What is left.** A gateway that has retired drains its last connections if its successor crashes, which loses nothing. Trails [have a fixed layout](../gateway-crashes.md#trails-across-releases) only from v0.5.0, and a supervisor of an earlier release takes no claims. Restart that once, after the upgrade.

**Tests.** Those in `e2e/gateway_crash_handover_linux_test.go`, `TestAPopOutlivesTheCrashOfAGatewayThatAwaitsItsOutcome`, `TestOnlyOneClaimOfAConnectionSucceeds` and `TestATrailThatIsInheritedLeavesTheSameRemains`.
