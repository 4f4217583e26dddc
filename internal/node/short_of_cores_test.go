//go:build !race

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// starve has each node wait for a core after each 20 ms that it has run. It waits for up to 80 ms, but for up to a second
// one time in so many.
func (f *fleet) starve(oneIn int) {
	dice := rand.New(rand.NewPCG(*fleetSeed, 0))
	var wait func(p *simhost.Process)
	wait = func(p *simhost.Process) {
		longest := 80 * ms
		if dice.IntN(oneIn) == 0 {
			longest = time.Second
		}
		p.Pause()
		f.world.After(time.Duration(dice.Int64N(int64(longest))), func() {
			p.Resume()
			f.world.After(20*ms, func() { wait(p) })
		})
	}
	for _, n := range f.nodes {
		wait(n.process)
	}
}

// opensStream asks the node that the last one takes for a partition's active.
func (f *fleet) opensStream(client *simhost.Process, partition int) bool {
	m := f.nodes[len(f.nodes)-1].Map()
	conn, err := client.Dial(m.Node(m.Entries[partition].Active.Node).Addr, time.Second)
	if err != nil {
		return false
	}
	defer conn.Close()
	fmt.Fprintf(conn, "CHANGES.OPEN %d NOW\r\n", partition)
	kind := make([]byte, 1)
	_, err = conn.Read(kind)
	return err == nil && kind[0] == '*'
}

func TestKnownIssueAStreamWaitsOverFiveSecondsAmongSixtyStarvedNodes(t *testing.T) {
	const partitions = 32
	f := newFleet(t, 60, partitions)
	f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	client := f.world.NewMachine("client").Boot()
	openedAt := make([]time.Duration, partitions)
	for p := range openedAt {
		client.Go(func() {
			for ; ; client.Sleep(100 * ms) {
				if f.opensStream(client, p) {
					openedAt[p] = f.world.Now()
				}
			}
		})
	}
	f.timeUntil("every stream has opened", func() bool { return slices.Min(openedAt) > 0 })
	f.starve(1)
	var waited time.Duration
	for began := f.world.Now(); f.world.Now()-began < time.Minute && waited < 6*time.Second; {
		f.run(100 * ms)
		waited = max(waited, f.world.Now()-slices.Min(openedAt))
	}
	known.Issue(t, waited > 5*time.Second, "a stream did not open for %v, though no node waited a second for a core", waited.Round(ms))
}

func TestKnownIssueStarvedNodesKeepChangingTheirController(t *testing.T) {
	f, observer := settled(t)
	f.starve(20)
	f.run(10 * time.Second) // by when the timeouts have risen
	controllers, down := map[string]bool{}, map[string]bool{}
	shows := func() bool { return len(controllers) > 2 && len(down) > 0 }
	began := f.world.Now()
	for !shows() && f.world.Now()-began < 5*time.Minute {
		f.run(100 * ms)
		for _, n := range f.nodes {
			if n.Controller() == n.Self() {
				controllers[n.Name] = true
			}
			if observer.Map().Node(n.Self()).Down {
				down[n.Name] = true
			}
		}
	}
	known.Issue(t, shows(), "in %v, %d nodes were the controller, and %d live ones were down", f.world.Now()-began, len(controllers), len(down))
}
