# Watches, waits, filters and topics took memory without bound, or starved requests

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** A read-only user took a node to 2.5 GiB with `WATCH`, and to about 2 GiB with long prefixes or channel names. And 3,200 idle pops through a gateway made a `SET` of 1.1 MB wait for ever.

**Cause.** Watches and waits were counted as requests in flight, but without asking first. The allowance assumes that such a holder will soon give its memory back, so a large request waited behind them. Prefixes were counted nowhere, and each subscriber kept its own copy of a topic's name.

**Fix.** The allowance has a fourth use, `Standing`, for what may be kept for ever. Work only tries for it, and gets `OOM` if there is no room. Letting the first in line overdraw after a while would have ended the hang, but each such holder could then have stayed, without bound. A connection's streams share equal prefixes. Subscribers share a topic's name, and each counts 128 bytes in its user's quota. A waiting pop whose pipeline holds memory that others wait for is closed after 5 s, like any other stalled holder.

**Test.** `TestWhatConnectionsHoldForGoodIsBoundedAndStarvesNoRequest`, `TestTheFiltersOfStreamsAreBounded`, `TestAPopsPipelineGivesWayToALargeRequest` and `TestSubscribersShareATopicsNameAndAreCounted`.

**Cost.** The allowance can be a quarter larger. `WATCH`, a gateway's pop and `CHANGES.OPEN` can be refused.
