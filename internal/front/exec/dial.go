package exec

import (
	"errors"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// DialAnyWay is DialPeer, and also tries tunnels through other nodes if a node is not reached at once. The controller
// parts the ends of a cut link only where they share a partition.
func (env *Env) DialAnyWay(to *partmap.Node) (host.Conn, error) {
	const headStart, mostTunnels = 150 * time.Millisecond, 3
	m := env.Map()
	if m == nil || to.ID == env.Self() {
		return env.DialPeer(to)
	}
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *partmap.Node) bool {
		return n.Down || n.Stopping || n.ID == to.ID || n.ID == env.Self()
	})
	r := &race{host: env.Host, signal: env.Host.NewSignal()}
	direct := r.start(func() (host.Conn, error) { return env.DialPeer(to) })
	won, err := r.await(direct, headStart)
	for tried := 0; !won && !errors.Is(err, peer.ErrRefused) && tried < mostTunnels && len(others) > 0; tried++ {
		i := int(env.Host.Random() % uint64(len(others)))
		via := others[i]
		others = slices.Delete(others, i, i+1)
		won, _ = r.await(r.start(func() (host.Conn, error) { return env.DialPeerThrough(via, to) }), headStart)
	}
	_, err = r.await(direct, host.Forever) // and no longer, or a cut could heal with no direct dial under way
	if conn := r.end(); conn != nil {
		return conn, nil
	}
	return nil, err
}

// race is several dials, of which the first to succeed is used.
type race struct {
	host   host.Host
	signal host.Signal

	mu     rank.Mutex[rank.Leaf] // also guards its dials
	winner host.Conn
	ended  bool
}

type dial struct{ failure error }

func (r *race) start(connect func() (host.Conn, error)) *dial {
	d := new(dial)
	r.host.Go(func() {
		conn, err := connect()
		r.mu.Lock()
		late := r.ended || r.winner != nil
		if d.failure = err; err == nil && !late {
			r.winner = conn
		}
		r.mu.Unlock()
		if r.signal.Notify(); err == nil && late {
			_ = conn.Close()
		}
	})
	return d
}

// await returns once any dial has succeeded, that one has failed, or the time is up.
func (r *race) await(d *dial, timeout time.Duration) (won bool, failure error) {
	for timedOut := false; ; timedOut = !r.signal.Wait(timeout) {
		r.mu.Lock()
		won, failure = r.winner != nil, d.failure
		r.mu.Unlock()
		if won || failure != nil || timedOut {
			return won, failure
		}
	}
}

// end returns the winner, if there is one. Later connections are closed.
func (r *race) end() host.Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = true
	return r.winner
}
