# The checker gave no verdict on writes that landed after a gap

**Found by** the simulator, in seed 58 of `gateway` at 4dfed847, built with `-tags invariants`.

**How it showed.** A valid group of 509 calls got no verdict in 30 s.

**Cause.** Writes in doubt landed seconds late, after the snapshot that ended a trimmed gap. They also fitted inside the gap, where later writes and expiries would have hidden them. The search put them there first. It met its mistake only at their steps of the stream, and then tried every order of the calls in between.

**Fix.** In the quick searches, a write in doubt whose mark first shows in a step of the stream takes effect in no gap. That only takes orders away, and the full search is unchanged, so no verdict can change but a timeout. The group now takes 1 s.

**Tried and left out.** Remembering single states, and dropping states that differ only by a needless expiry, gave no verdict in 10 s. With the fix they only halved the time.

**Test.** `TestDoubtsThatLandAfterAGapGetAVerdict`.

**Cost.** One pass over the group's steps for each such write.

**Still open.** The search is exponential at worst, and [the checker's memory](../checking-large-records.md) has no bound.
