# A transaction that only read was refused as a late write

**Found by** reading the rule on late starts, for [another bug](closed-links-made-a-crowd.md). We wrongly took it for that one's cause, but the transaction there had watches.

**How it showed.** Of 100 clients that each read a large value in a `MULTI`, 33 got `UNAVAILABLE Overloaded` before their timeout, even with `--refuse-after 0`.

**Cause.** `startsTooLate` took every `EXEC` for a write. The rule is there to spare a write from `UNKNOWN`, which a read does not risk.

**Fix.** It asks whether the transaction writes, watches or publishes. One that watches is numbered as a write is. The other rules on late writes already asked the request.

**Test.** `TestALateTransactionIsRefusedOnlyIfItCouldEndInDoubt` failed before, within a slot and across slots.
