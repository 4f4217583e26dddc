//go:build !race

package node_test

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/simhost"
)

// onEither plays a plot on a busy fleet's controller, and on another node.
func onEither(t *testing.T, plot func(f *fleet, victim *fleetNode)) {
	for _, whom := range []string{"a node", "the controller"} {
		t.Run(whom, func(t *testing.T) {
			t.Parallel()
			f, controller, victim := busyWith(t, 5, 16)
			if whom == "the controller" {
				victim = controller
			}
			plot(f, victim)
		})
	}
}

// expectNoChange fails if any partition has had a second epoch, or any node is not in good standing.
func (f *fleet) expectNoChange() {
	f.Helper()
	m := f.controller().Map()
	if slices.ContainsFunc(m.Entries, func(e *partmap.Entry) bool { return e.Epoch > 1 }) {
		f.Error("roles have changed")
	}
	if i := slices.IndexFunc(m.Nodes, func(n *partmap.Node) bool { return n.Down || n.Shunned }); i >= 0 {
		f.Errorf("%s is down or shunned", m.Nodes[i].Name)
	}
}

// writers has a client for each partition write all the time, in three ways: through a gateway, to the partition's active
// unless that is the victim, and through another node's forwarder. It returns the errors that they get, and their longest wait.
func (f *fleet) writers(victim *fleetNode) (failures *[]string, longest *time.Duration) {
	failures, longest = new([]string), new(time.Duration)
	other := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n != victim })]
	relay, clients, m := f.world.NewMachine("gateway").Boot(), f.world.NewMachine("writers").Boot(), victim.Map()
	relay.Go(func() {
		l, err := relay.Listen("gateway:1")
		if err == nil {
			_, err = gateway.Start(relay, gateway.Config{Nodes: []string{other.Addr}, Workers: 1, Timeout: gateway.DefaultTimeout}, l, nil)
		}
		if err != nil {
			panic(err)
		}
	})
	f.run(10 * ms)
	write := func(way, addr string, keys ...string) {
		clients.Go(func() {
			conn, err := clients.Dial(addr, time.Second)
			if err != nil {
				panic(err)
			}
			for replies := bufio.NewScanner(conn); ; clients.Sleep(40 * ms) {
				began := f.world.Now()
				fmt.Fprint(conn, "INCR ", strings.Join(keys, "\r\nINCR "), "\r\n")
				for range keys {
					if !replies.Scan() || !strings.HasPrefix(replies.Text(), ":") && !strings.HasPrefix(replies.Text(), "-MOVED") {
						*failures = append(*failures, way+": "+replies.Text())
					}
				}
				*longest = max(*longest, f.world.Now()-began)
			}
		})
	}
	keys := make([]string, m.Partitions)
	for i := 0; slices.Contains(keys, ""); i++ {
		key := fmt.Sprint("count", i)
		keys[m.PartitionOf(resp.Slot([]byte(key)))] = key
	}
	local := keys[slices.IndexFunc(m.Entries, func(e *partmap.Entry) bool { return e.Active.Node == other.Self() })]
	for p, key := range keys {
		write("by gateway", "gateway:1", key)
		write("forwarded", other.Addr, local, key)
		if active := m.Node(m.Entries[p].Active.Node); active.ID != victim.Self() {
			write("direct to "+active.Name+", of "+key, active.Addr, key)
		}
	}
	f.run(500 * ms)
	return failures, longest
}

func TestALateNodeKeepsItsRoles(t *testing.T) {
	onEither(t, func(f *fleet, victim *fleetNode) {
		controller := f.controller()
		failures, _ := f.writers(victim)
		for _, late := range []time.Duration{100 * ms, time.Second} {
			victim.process.Starve()
			f.run(late)
			victim.process.Resume()
			f.run(time.Second)
		}
		if f.expectNoChange(); f.controller() != controller || len(*failures) > 0 {
			f.Errorf("the controller was %s and is %s, and writes got %q", controller.Name, f.controller().Name, *failures)
		}
	})
}

// The watchdog takes a loop that waits for a core between two tasks for idle.
func TestANodeWhoseWorkersGoOnIsBorneForLonger(t *testing.T) {
	f := newFleet(t, 3, 16)
	hosts := map[*fleetNode]*starvedWorker{}
	for _, n := range f.nodes {
		hosts[n] = &starvedWorker{Host: n.meter.Host, loops: 1} // so that the control loop is the one
		n.meter.Host = hosts[n]
	}
	s := f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	victim := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return n.Name != s.Controller })]
	failures, _ := f.writers(victim)
	hosts[victim].wait = 1700 * ms
	f.run(100 * ms)
	hosts[victim].wait = 0
	f.run(2 * time.Second)
	if f.expectNoChange(); len(*failures) > 0 {
		t.Errorf("writes got %q", *failures)
	}
}

func TestAHungNodeWithAPulseLeavesNoWriteInDoubt(t *testing.T) {
	for name, before := range map[string]func(*fleet, *fleetNode){
		"calm":   func(*fleet, *fleetNode) {},
		"queued": func(f *fleet, _ *fleetNode) { f.queue(2*ms, 15*ms) },
		// The writes that waited for it then wait on other connections, which is no sign of work.
		"its connections are reset": func(f *fleet, victim *fleetNode) {
			f.world.After(1500*ms, func() { victim.process.ResetConnections(1) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEither(t, func(f *fleet, victim *fleetNode) {
				before(f, victim)
				failures, longest := f.writers(victim)
				victim.process.Starve()
				if f.run(2 * time.Second); !f.dropped(victim) || len(*failures) > 0 {
					f.Errorf("it has a role, or writes got %q", *failures)
				}
				if f.Logf("the slowest write took %v", *longest); *longest < time.Second {
					f.Error("its pulse earned it no time")
				}
			})
		})
	}
}

func TestAnIdleNodeThatHangsWithAPulseLosesItsRoles(t *testing.T) {
	f := newFleet(t, 4, 16)
	s := f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	f.run(2 * time.Second)
	victim := f.named(s.Controller)
	victim.process.Starve()
	if took := f.timeUntil("it is dropped", func() bool { return f.dropped(victim) }); took > 1400*ms {
		t.Errorf("that took %v", took)
	}
}

func TestAPulseEarnsNoTimeOnceItStops(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*fleet, *fleetNode)
		limit time.Duration
	}{
		"the node freezes": {func(f *fleet, n *fleetNode) {
			n.process.Starve()
			f.run(200 * ms)
			n.process.Pause()
		}, 150 * ms},
		"the watchdog mutes it": {func(_ *fleet, n *fleetNode) {
			n.process.Go(func() { n.OnControlLoop(func() { n.process.Sleep(time.Minute) }) })
		}, 900 * ms},
		"it shows that heartbeats are being sent": {func(f *fleet, n *fleetNode) {
			for _, other := range f.nodes {
				f.world.CutConnections(n.machine, other.machine)
			}
		}, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			onEither(t, func(f *fleet, victim *fleetNode) {
				c.fault(f, victim)
				took := f.timeUntil("it is dropped", func() bool { return f.dropped(victim) })
				if f.Log(took); took > c.limit {
					f.Errorf("it lost its roles after %v", took)
				}
			})
		})
	}
}

func TestNoPulseIsAskedAtLevel4(t *testing.T) {
	f := newFleet(t, 4, 16)
	f.init.Level = format.Level4
	s := f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	victim := f.named(s.Controller)
	victim.process.Starve()
	if took := f.timeUntil("it is dropped", func() bool { return f.dropped(victim) }); took > 500*ms {
		t.Errorf("that took %v", took)
	}
}

// throttle stops a process for most of each period, as a quota does whose share it keeps using up.
func (f *fleet) throttle(p *simhost.Process) {
	p.Pause()
	f.world.After(90*ms, func() {
		p.Resume()
		f.world.After(10*ms, func() { f.throttle(p) })
	})
}

func TestANodeUnderAQuotaKeepsItsRoles(t *testing.T) {
	for _, throttled := range []int{1, 4} {
		t.Run(fmt.Sprint(throttled, " of 4"), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4, 16, func(i int, cfg *node.Config) {
				if i < throttled {
					cfg.Throttle = 200 * ms
				}
			})
			f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
			failures, _ := f.writers(f.nodes[0])
			f.run(time.Second) // so that the timeout is at its shortest
			for _, n := range f.nodes[:throttled] {
				f.throttle(n.process)
				f.run(25 * ms)
			}
			f.run(4 * time.Second)
			if f.expectNoChange(); len(*failures) > 0 {
				t.Errorf("writes got %q", *failures)
			}
		})
	}
}

// The victim's quota is enough for all but its roles, so each chance that it gets slows every write again.
// It is kept out for 2, 8 and then 30 s, like any slow node.
func TestANodeThatKeepsUsingUpItsQuotaGivesUpItsRolesAndSeldomGetsThemBack(t *testing.T) {
	f := newFleet(t, 4, 8, func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.Throttle = 200 * ms
		}
	})
	f.await("formed", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled })
	victim := f.nodes[0]
	failures, longest := f.writers(victim)
	var chances []time.Duration
	for period, had := 0, false; period < 500; period++ {
		has := !f.dropped(victim)
		if has && !had {
			chances = append(chances, 0)
		}
		if had = has; has {
			chances[len(chances)-1] += 100 * ms
			victim.process.Pause()
		}
		f.run(90 * ms)
		victim.process.Resume()
		f.run(10 * ms)
		if slices.ContainsFunc(f.nodes[1].Map().Nodes, func(n *partmap.Node) bool { return n.Down || n.Shunned && n.ID != victim.Self() }) {
			t.Fatal("a node is down, or another is shunned")
		}
	}
	t.Logf("in 50 s it had roles for %v, and the slowest write took %v", chances, *longest)
	if chances[0] > 7*time.Second || len(chances) > 4 || slices.ContainsFunc(chances[1:], func(d time.Duration) bool { return d > 2*time.Second }) {
		t.Error("that is too long or too often")
	}
	if len(*failures) > 0 {
		t.Errorf("writes got %q", *failures)
	}
	f.await("whole again", 40*time.Second, 100*ms, func(s *admin.Status) bool { return s.Healthy })
}
