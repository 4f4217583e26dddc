// The race detector makes a sync.Pool drop a quarter of what it is given.

//go:build !race

package command_test

import "testing"

func TestHotPathsDoNotAllocate(t *testing.T) {
	const batch = 100
	n := newNode(t)
	for _, request := range hotRequests {
		run := n.runner(request...)
		allocations := testing.AllocsPerRun(10, func() {
			for range batch {
				run()
			}
		})
		if allocations > 0 {
			t.Errorf("%s allocates %v times in %d runs", request[0], allocations, batch)
		}
	}
}
