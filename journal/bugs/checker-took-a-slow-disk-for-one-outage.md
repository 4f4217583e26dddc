# The checker took a slow disk for one unbroken outage

**Found by** the simulator: `queues` seed 1003555 at 08f576eb broke `P8 prompt`.

**How it showed.** A blocking read of a group was answered 0.4 s late, with its entry. The gateway had just refused other writes there, and no fault began or ended, so the checker held that it was sent into a known outage.

**Cause.** The rule was wrong. Syncs took a little over the timeout of 0.2 s, so the partition came back at each. The gateway had an answer from it 40 ms before it sent the read, which P8 then lets be late. That answer was to a write that had been given up, so no record has it.

**Fix.** A slow disk counts as a change of faults for as long as it lasts. The pop must still be answered once its partition has served another call.

**Test.** "A slow disk may have answered since" in `TestGatewayRules`, beside "it is sent into an outage", which must still fail.
