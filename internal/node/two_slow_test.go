//go:build !race

package node_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/known"
)

// inThreeZones returns a fleet of six, and the three nodes that hold its first partition, none of which is the controller.
// Without spares, those hold every partition.
func inThreeZones(t *testing.T, spares bool) (f *fleet, holders []*fleetNode) {
	f = newFleet(t, 6, 8, func(i int, cfg *node.Config) {
		cfg.Machine, cfg.Zone, cfg.JournalBytes = fmt.Sprint("m", i), fmt.Sprint("z", i%3), 64<<20
	})
	settled := func(s *admin.Status) bool { return s.Settled }
	s := f.await("formed", time.Minute, 100*ms, settled)
	i := slices.IndexFunc(s.Partitions, func(p admin.Partition) bool { return !slices.Contains(p.Plan, s.Controller) })
	for _, n := range f.nodes {
		if slices.Contains(s.Partitions[i].Plan, n.Name) {
			holders = append(holders, n)
		} else if !spares {
			n.process.Go(func() {
				if _, err := n.Admin(admin.Request{Op: admin.OpDrain, Node: n.Name}); err != nil {
					panic(err)
				}
			})
			f.run(time.Second)
		}
	}
	f.await("laid out", time.Minute, 100*ms, settled)
	f.nodes = slices.Concat(holders, slices.DeleteFunc(f.nodes, func(n *fleetNode) bool { return slices.Contains(holders, n) })) // writers uses the first
	return f, holders
}

// expectRolesToStay fails if any partition gets a new epoch in a while.
func (f *fleet) expectRolesToStay(observer *fleetNode, span time.Duration) {
	f.Helper()
	before := observer.Map()
	f.run(span)
	for p, e := range observer.Map().Entries {
		if was := before.Entries[p]; e.Epoch != was.Epoch {
			f.Fatalf("partition %d went from %+v to %+v", p, was, e)
		}
	}
}

func TestRolesSettleWithTwoSlowNodes(t *testing.T) {
	for name, limp := range map[string]func(*fleet, *fleetNode){
		"disks": func(_ *fleet, n *fleetNode) { n.machine.Disk().SyncLatency += 200 * ms },
		"processors": func(f *fleet, n *fleetNode) {
			f.keepStarving(n, func() time.Duration { return 50 * ms }, func() time.Duration { return 150 * ms })
		},
	} {
		for _, gap := range []time.Duration{0, 2 * time.Second} {
			for _, spares := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s, %v apart, spares %v", name, gap, spares), func(t *testing.T) {
					f, holders := inThreeZones(t, spares)
					sound, x, y := holders[0], holders[1], holders[2]
					failures, _ := f.writers(x)
					limp(f, x)
					f.run(gap)
					limp(f, y)
					f.run(3 * time.Second)
					f.expectRolesToStay(sound, 4*time.Second) // which ends before spares stand in
					m, want := sound.Map(), map[bool]int{true: 0, false: 1}[spares]
					if m.Node(x.Self()).Slow == admin.KeepsUp || m.Node(y.Self()).Slow == admin.KeepsUp {
						t.Errorf("not both are slow: %+v and %+v", m.Node(x.Self()), m.Node(y.Self()))
					}
					for p, e := range m.Entries[:m.Partitions] {
						isSlow := func(m partmap.Member) bool { return m.Node == x.Self() || m.Node == y.Self() }
						if slow := len(slices.DeleteFunc(slices.Clone(e.Set), func(m partmap.Member) bool { return !isSlow(m) })); slow != want || isSlow(e.Active) {
							t.Errorf("partition %d has %+v", p, e)
						}
					}
					// Of two that slow at once, either may be left out. The next test has what that costs.
					if gap == 0 && !spares && slices.ContainsFunc(m.Entries[:m.Partitions], func(e *partmap.Entry) bool { return !e.Holds(y.Self()) }) {
						had := map[string]bool{} // by writer, each of which has one write in flight
						*failures = slices.DeleteFunc(*failures, func(s string) bool {
							writer, reply, _ := strings.Cut(s, ": ")
							first := !had[writer]
							had[writer] = true
							return first && strings.HasPrefix(writer, "direct to "+y.Name+",") && strings.HasPrefix(reply, "-UNKNOWN")
						})
					}
					if len(*failures) > 0 {
						t.Errorf("these writes failed: %q", *failures)
					}
				})
			}
		}
	}
}

// It is sent nothing while the other is needed, and so cannot learn what became of its last writes.
func TestKnownIssueASlowActiveThatIsLeftOutLeavesDirectWritesInDoubt(t *testing.T) {
	f, holders := inThreeZones(t, false)
	failures, _ := f.writers(f.nodes[len(f.nodes)-1]) // which is drained
	for _, n := range holders[1:] {
		n.machine.Disk().SyncLatency += 200 * ms
	}
	f.run(4 * time.Second)
	known.Issue(t, len(*failures) > 0, "these writes failed: %q", *failures)
}

func TestASlowDiskFollowsAndIsLevelWhenItIsNeeded(t *testing.T) {
	f, holders := inThreeZones(t, false)
	sound, slow, victim := holders[0], holders[1], holders[2]
	failures, longest := f.writers(victim)
	f.writeValues(40_000) // 4 MB a second, which is more than the usual window of a link lets through
	slow.machine.Disk().SyncLatency += 200 * ms
	f.run(2 * time.Second)
	*longest = 0
	if f.expectRolesToStay(sound, 5*time.Second); !f.dropped(slow) || *longest > 100*ms {
		t.Errorf("writes wait for it: the slowest took %v", *longest)
	}
	victim.process.Kill()
	f.run(4 * time.Second)
	if t.Log("the slowest write took ", *longest); len(*failures) > 0 {
		t.Errorf("these writes failed: %q", *failures)
	}
}

// writeValues sends the writers' gateway a hundred a second.
func (f *fleet) writeValues(bytes int) {
	loader := f.world.NewMachine("loader").Boot()
	loader.Go(func() {
		conn, err := loader.Dial("gateway:1", time.Second)
		if err != nil {
			panic(err)
		}
		loader.Go(func() { _, _ = io.Copy(io.Discard, conn) })
		for i := 0; err == nil; i++ {
			_, err = fmt.Fprintf(conn, "SET %d %s\r\n", i%64, strings.Repeat("x", bytes))
			loader.Sleep(10 * ms)
		}
	})
}

func TestANodeWithASlowNetworkFollowsAndIsLevelWhenItIsNeeded(t *testing.T) {
	f, holders := inThreeZones(t, false)
	sound, slow, victim := holders[0], holders[1], holders[2]
	failures, _ := f.writers(victim)
	f.writeValues(20_000)
	for _, n := range f.nodes {
		if n != slow {
			f.world.Slow(n.machine, slow.machine, 150*ms, 0)
		}
	}
	f.run(3 * time.Second)
	*failures = nil // of those that wrote to it directly
	if f.expectRolesToStay(sound, 5*time.Second); !f.dropped(slow) {
		t.Error("writes wait for it")
	}
	victim.process.Kill()
	if f.run(4 * time.Second); len(*failures) > 0 {
		t.Errorf("%d writes failed, such as %q", len(*failures), (*failures)[0])
	}
}
