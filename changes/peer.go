package changes

import (
	"context"
	"errors"
	"time"

	"example.com/baton/client"
)

// watchPeers asks the other region's nodes in turn whether it has been promoted, until the router stops.
func (r *router) watchPeers() {
	ticker := time.NewTicker(client.PeerEvery)
	defer ticker.Stop()
	for turn := 0; r.ctx.Err() == nil; turn++ {
		var peers []string
		r.locked(func() { peers = r.pin.Peers() })
		r.askPeer(peers[turn%len(peers)], ticker.C)
	}
}

// askPeer keeps to one node only for a while, since that may be frozen or cut off.
func (r *router) askPeer(addr string, ticks <-chan time.Time) {
	const turnTime = 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(r.ctx, turnTime)
	defer cancel()
	conn, err := r.cfg.dial(ctx, addr)
	if err == nil {
		defer conn.Close()
	}
	for asks := err == nil; ; asks = errors.Is(r.identify(ctx, conn, addr), client.ErrNotPrimary) {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if !asks {
			return
		}
	}
}
