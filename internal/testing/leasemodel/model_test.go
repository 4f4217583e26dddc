package leasemodel

import "testing"

func TestTheRulesAreSafeAndEachIsNeeded(t *testing.T) {
	for f := None; f <= RestartWaitsLeast; f++ {
		safe, states := Search(f)
		if t.Logf("flaw %d: %d states", f, states); safe != (f == None) {
			t.Errorf("with flaw %d, safe is %t", f, safe)
		}
	}
}
