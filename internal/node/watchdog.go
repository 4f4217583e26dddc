package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"example.com/baton/internal/loop"
)

const (
	watchInterval = 250 * time.Millisecond
	// stuckLooks is how many looks in a row must find a loop in the same round. Counting
	// looks, not time, keeps a frozen process from blaming its workers when it thaws.
	stuckLooks = 8
)

type watchdog struct {
	stuck  atomic.Bool // a loop makes no progress
	broken atomic.Bool // the node has failed for good
}

// watch reports any loop that hangs. The node then stops its heartbeats, and is failed over.
func (n *Node) watch(loops []*loop.Loop) {
	rounds, looks := make([]uint64, len(loops)), make([]int, len(loops))
	for !n.stopped.Load() {
		n.host.Sleep(watchInterval)
		stuck := false
		for i, l := range loops {
			round, busy := l.Progress()
			if looks[i]++; !busy || round != rounds[i] {
				looks[i] = 0
			}
			rounds[i], stuck = round, stuck || looks[i] >= stuckLooks
			if looks[i] == stuckLooks {
				stacks := make([]byte, 1<<20)
				n.cfg.Log.Error("a worker is stuck, so this node stops its heartbeats", "worker", i, "stacks", string(stacks[:runtime.Stack(stacks, true)]))
			}
		}
		n.watchdog.stuck.Store(stuck)
	}
}
