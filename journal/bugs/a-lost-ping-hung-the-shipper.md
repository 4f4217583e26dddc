# A lost ping hung the shipper

**Found by** an independent tester of the fix that [keeps a transfer alive](a-slow-snapshot-failed-a-backup.md) (a model). No release has it.

**How it showed.** A firewall forgot the shipper's connections while the standby loaded. The standby was still loading after 540 s, where v0.5.0 went on in 39 s.

**Cause.** The ping between two calls had no deadline, and held the connection's lock. A caller's own deadline could not end its wait for that lock.

**Fix.** A caller that gives up waiting closes the connection, and so does the end of the pings after 6 s. A deadline on each ping would have restarted a long replay whenever its node stalled.

**Test.** `TestAPingThatIsLostHoldsUpNoCaller`.

**Cost.** None.
