package node

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/pulse"
)

type watchdog struct {
	stuck  atomic.Bool // a loop makes no progress
	broken atomic.Bool // the node has failed for good
	// guide is where clients are sent while the control loop hangs.
	guide atomic.Pointer[partmap.Node]
}

// watch reports any loop that hangs. The node then stops its heartbeats and its pulse, and is failed over. loops[0] is the control
// loop.
func (n *Node) watch(loops []*loop.Loop) {
	// Counting looks, not time, keeps a frozen process from blaming its workers when it thaws.
	times := n.cfg.timing()
	steps, looks := make([]uint64, len(loops)), make([]int, len(loops))
	for !n.stopped.Load() {
		n.host.Sleep(times.Look)
		var lag time.Duration // where all threads wait long for cores, any task can take seconds
		if m := n.member.Load(); m != nil {
			lag = m.agent.Lag()
		}
		stuck, stuckLooks := false, int((times.Stuck+lag)/times.Look)
		for i, l := range loops {
			step, busy := l.Progress()
			if looks[i]++; !busy || step != steps[i] {
				looks[i] = 0
			}
			steps[i], stuck = step, stuck || looks[i] >= stuckLooks
			if looks[i] >= stuckLooks && !n.watchdog.stuck.Load() {
				stacks := make([]byte, 1<<20)
				n.cfg.Log.Error("a worker is stuck, so this node stops its heartbeats", "worker", i, "stacks", string(stacks[:runtime.Stack(stacks, true)]))
			}
		}
		n.watchdog.stuck.Store(stuck)
		n.standIn(time.Duration(looks[0])*times.Look > times.Silence+lag)
		n.pulse.Mute(stuck || n.hung() || n.watchdog.broken.Load())
	}
}

// startPulse lets peers tell when this node is only late. Without one, they take that for a failure sooner.
func (n *Node) startPulse(peers host.Listener) {
	n.pulse.Key = pulse.Key{n.host.Random(), n.host.Random()}
	listener, ok := peers.(host.PulseListener)
	if !ok {
		return
	}
	var err error
	if n.pulsePort, err = listener.StartPulse(&n.pulse); err != nil {
		n.cfg.Log.Warn("cannot open the peer port for UDP, so this node may be failed over when it is only short of cores", "error", err)
	}
}

// standIn sends clients to another node once the control loop has hung for so long that the peers have failed this one
// over. The control loop would normally do that itself. Without it, the workers would go on giving out an old map, and
// telling consumers that nothing is new.
func (n *Node) standIn(hung bool) {
	var guide *partmap.Node
	if m := n.Map(); m != nil && hung {
		peers := slices.DeleteFunc(slices.Clone(m.Nodes), func(peer *partmap.Node) bool { return peer.Down || peer.ID == n.Self() })
		if len(peers) > 0 {
			guide = peers[n.host.Random()%uint64(len(peers))]
		}
	}
	n.watchdog.guide.Store(guide)
	n.server.SetShut(guide != nil)
}

// hung reports that a copy's lock may never be released. Metrics must then take none, since the alert for a stuck node rests on them.
func (n *Node) hung() bool { return n.watchdog.guide.Load() != nil }
