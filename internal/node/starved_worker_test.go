//go:build !race

package node_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/known"
)

// starvedWorker is a host whose second loop, which is a node's worker, waits for a core whenever it wakes.
type starvedWorker struct {
	host.Host
	wait  time.Duration
	loops int
}

type latePoller struct {
	host.Poller
	on *starvedWorker
}

func (h *starvedWorker) NewPoller() (host.Poller, error) {
	p, err := h.Host.NewPoller()
	if h.loops++; h.loops == 2 {
		p = latePoller{p, h}
	}
	return p, err
}

func (p latePoller) Wait(timeout time.Duration, tokens []uint32) []uint32 {
	if tokens = p.Poller.Wait(timeout, tokens); timeout != 0 && p.on.wait > 0 {
		p.on.Sleep(p.on.wait)
	}
	return tokens
}

func TestKnownIssueANodeWhoseWorkersAloneAreStarvedKeepsItsRoles(t *testing.T) {
	f := newFleet(t, 3, 1)
	hosts := map[string]*starvedWorker{}
	for _, n := range f.nodes {
		hosts[n.Name] = &starvedWorker{Host: n.meter.Host}
		n.meter.Host = hosts[n.Name]
	}
	p := f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled }).Partitions[0]
	hosts[p.Replicas[0]].wait = 80 * ms
	client := f.world.NewMachine("client").Boot()
	client.Go(func() {
		for conn, err := client.Dial(f.named(p.Active).Addr, time.Second); err == nil; client.Sleep(ms) {
			fmt.Fprint(conn, "SET key value\r\n")
			_, err = io.ReadFull(conn, make([]byte, len("+OK\r\n")))
		}
	})
	out := 0
	for range 100 {
		if f.run(100 * ms); f.dropped(f.named(p.Replicas[0])) {
			out++
		}
	}
	known.Issue(t, out < 80, "it was out of the set for %d%% of 10 s, in which there were %d epochs", out, f.named(p.Active).Map().Entries[0].Epoch)
}
