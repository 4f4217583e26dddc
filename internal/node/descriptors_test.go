//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/host"
)

// crampedHost can open no file while it is short. Its connections go on.
type crampedHost struct {
	host.Host
	short func(name string) bool
}

type crampedDisk struct {
	host.Disk
	of *crampedHost
}

func (h *crampedHost) Disk() host.Disk { return crampedDisk{h.Host.Disk(), h} }

func (d crampedDisk) Open(name string, mode host.Mode) (host.File, error) {
	if d.of.short(name) {
		return nil, syscall.EMFILE
	}
	return d.Disk.Open(name, mode)
}

func (n *fleetNode) cramp(short func(name string) bool) {
	n.meter.Host = &crampedHost{n.meter.Host, short}
}

func TestANodeThatIsOutOfDescriptorsIsReplaced(t *testing.T) {
	f := newFleet(t, 4, 4, func(_ int, cfg *node.Config) { cfg.RebuildAfter = 2 * time.Second })
	victim, short := f.nodes[1], false
	victim.cramp(func(string) bool { return short })
	f.awaitSettled()
	short = true
	for i := range 400 { // several journals' worth
		f.want("+OK", "SET", fmt.Sprint(i%50), strings.Repeat("v", 10_000))
		f.run(20 * ms)
	}
	f.await("rebuilt", 10*time.Second, 100*ms, func(s *admin.Status) bool {
		return f.dropped(victim) && !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return len(p.Replicas) < 2 })
	})
	short = false
	f.await("whole again", 2*time.Minute, time.Second, func(s *admin.Status) bool { return s.Healthy && !f.dropped(victim) })
}

func TestANodeThatRunsOutOfDescriptorsWhileItLoadsWaits(t *testing.T) {
	f := newFleet(t, 1, 1)
	f.init.Copies, f.init.MinCopies = 1, 1
	f.awaitSettled()
	f.want("+OK", "SET", "k", "v")
	n, refused := f.nodes[0], 0
	n.process.Kill()
	f.boot(0, n, false)
	n.cramp(func(name string) bool {
		if !strings.HasPrefix(name, "snapshot") || refused == 5 {
			return false
		}
		refused++
		return true
	})
	f.run(2 * time.Second)
	if f.want("v", "GET", "k"); refused < 5 {
		t.Errorf("only %d opens were refused", refused)
	}
}
