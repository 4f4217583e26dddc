//go:build !race

package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/node"
)

// The first two places take all but one of the votes before the third has its nodes.
func TestAClusterThatGrowsOnePlaceAtATimeOutlivesTheFirst(t *testing.T) {
	const each = 51
	for _, kind := range []string{"zone", "machine"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			placeOf := func(i int) int {
				if i < 3 {
					return i
				}
				return (i - 3) / (each - 1)
			}
			f := newFleet(t, 3, 8, func(i int, cfg *node.Config) {
				if cfg.Machine, cfg.Zone = fmt.Sprint("m", placeOf(i)), ""; kind == "zone" {
					cfg.Machine, cfg.Zone = cfg.Name, fmt.Sprint("z", placeOf(i))
				}
			})
			for place := range 4 {
				for len(f.nodes) < 3+place*(each-1) {
					f.add(len(f.nodes))
				}
				f.await("grown", 2*time.Minute, time.Second, func(s *admin.Status) bool { return s.Settled && len(s.Nodes) == len(f.nodes) })
			}
			inFirst := map[string]bool{}
			for i, n := range f.nodes {
				inFirst[n.Name] = placeOf(i) == 0
			}
			f.await("evenly spread", time.Minute, time.Second, func(s *admin.Status) bool {
				votes := map[bool]int{}
				for _, n := range s.Nodes {
					if n.Voter {
						votes[inFirst[n.Name]]++
					}
				}
				return s.Settled && votes[true] <= 34 && votes[true]+votes[false] == controller.MaxVoters
			})
			f.lose("the first "+kind, func(n *fleetNode) bool { return inFirst[n.Name] })
		})
	}
}
