# The checker had no verdict on `sweeps` seed 184

**Found by** the planted bugs' control at b2e99d7b. It runs `sweeps` up to seed 348, which `count-passes-a-loan` needs, so CI failed. It also timed out on an idle machine. The history was right.

**Where the search stops.** Group `run.0.0.2` has 575 calls. All scouts reach depth 434 or so, in the gap that ends at change 269.

- At 4.776 s an answered `APPEND` to `t` gives the length 96, so 78 before it. The next gives 31, so a `SET` of 13 bytes came between. That fits `<sim.app2.63>`, whose call lasted from 3.77 to 4.78 s.
- The deepest order places that `SET` 20 calls too early, since it fits at once and costs nothing.
- Before it, `t` has 48 bytes. Two of the appends in doubt, of 15 bytes each, would make 78.

**Tried, without a verdict.** Four more tempers with other prices. [Patient scouts](../patches/patient-scouts.patch), which put off an answered write that is not the next to be answered, reached depth 437.

**The fix.** The simulator [hints what was logged in each gap](../hints.md), and the group then takes 1,983 partial orders. `TestAHintGivesAVerdictOnADenseRush` has records that get no verdict without one.

Marking `count-passes-a-loan` as `rare` would have kept the control from this seed. That only hides it, so it was not done.
