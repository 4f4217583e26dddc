package simulation

import (
	"fmt"
	"testing"
)

// Every byte, timer and fault of a run goes into its hash.
func TestAGatewaysShortWayDoesJustWhatItsGeneralWayDoes(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			hashes := map[any]bool{}
			for _, general := range []bool{false, true} {
				r := newRun(seed, nil)
				shape := newShape(r).withReads(seed).withGateways(r).forPipelines(r)
				shape.gateway.GeneralWay = general
				if err := runCluster(r, shape, (*cluster).weatherStorm); err != nil {
					t.Fatal(err)
				}
				hashes[r.world.Hash()] = true
			}
			if len(hashes) > 1 {
				t.Error("the two runs differ")
			}
		})
	}
}
