# A subscriber did not hear of a prefix that its user had gained

**Found by** an independent tester of the limits (a model).

**How it showed.** After a reload gave its user another prefix, a pattern's subscriber silently missed that prefix's messages and key events, on a node and on a gateway.

**Cause.** A subscriber copied its user's limits only when it subscribed, and a gateway's link on a node only every 2 s.

**Fix.** A reload hands both the new ones.

**Test.** `TestASubscriberHearsWhatItsUserGains`.

**Cost.** None.
