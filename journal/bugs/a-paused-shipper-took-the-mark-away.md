# A paused shipper took a standby's mark away

**Found by** an independent tester who followed up earlier leads (a model).

**Symptom.** One of two shippers paused for 1.4 s under load. On waking it sent a current standby back to loading, so that `promote` was refused.

**Cause.** It read from the places that it remembered. The other shipper had sent those records and let them be trimmed, and it took that for the standby's gap. It could likewise act on a long tail that the other had committed since.

**Fix.** Before it gives up a mark, a shipper asks the standby again. A gap counts only if the standby is still before it, and a tail only if it is still too long.

**Test.** `TestAShipperReloadsAStandbyOnlyForWhatThatLacksNow`.

**Cost.** None.
