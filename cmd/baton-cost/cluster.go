package main

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

const (
	nodeCount, partitions = 3, 1024
	gatewayAddr           = "gateway:6379"
)

// cluster is three nodes of one worker each, and perhaps a gateway, on simulated machines.
type cluster struct {
	*simhost.World
	servers []*simhost.Machine
	front   *simhost.Machine
	first   *node.Node
}

// must ends the run, from any simulated thread. The world turns the panic into its error.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// runInside runs a case, and has callgrind count the threads of its nodes or of its gateway.
func runInside(name string, seed uint64) error {
	i := slices.IndexFunc(allCases(), func(c costCase) bool { return c.name() == name })
	if i < 0 {
		return fmt.Errorf("there is no case %q", name)
	}
	runtime.GOMAXPROCS(1)
	return allCases()[i].run(seed)
}

func (cc costCase) run(seed uint64) error {
	c := &cluster{World: simhost.NewWorld(seed)}
	defer c.Close()
	c.Jitter, c.ShortIO, c.Preempt, c.SocketBytes = 0, 0, 0, 4<<20
	if err := c.found(cc.workers); err != nil {
		return err
	}
	counted := c.servers
	if cc.ofGateway {
		counted = []*simhost.Machine{c.front}
	}
	l, done := newLoad(c, cc.shape), false
	l.Go(func() {
		l.prepare()
		l.run(cc.warmUp)
		files := c.files()
		c.count(counted, func() { l.run(cc.counted) })
		if !slices.Equal(files, c.files()) { // whether one falls within the counting could turn on a few bytes
			panic("a checkpoint came during the counting: give the load fewer keys")
		}
		l.awaitConsumers()
		done = true
	})
	return c.RunUntil(func() bool { return done }, time.Minute)
}

// count counts the instructions of some machines' threads, while f runs on another's.
func (c *cluster) count(machines []*simhost.Machine, f func()) {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // it would mostly collect the load's and the simulator's garbage
	c.Switching = func(m *simhost.Machine) {
		if slices.Contains(machines, m) {
			tell(toggleCollecting)
		}
	}
	tell(startInstrumenting)
	f()
	tell(stopInstrumenting)
	c.Switching = nil
}

func (c *cluster) files() (names []string) {
	for _, m := range c.servers {
		names = append(names, m.Disk().Files()...)
	}
	return names
}

func (c *cluster) found(gatewayWorkers int) error {
	for i := range nodeCount {
		c.startNode(fmt.Sprint("n", i+1))
	}
	if err := c.RunUntil(func() bool { return c.first != nil }, time.Second); err != nil {
		return err
	}
	c.servers[0].Process().Go(func() {
		must(c.first.Admin(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: nodeCount, Partitions: partitions, Copies: 3, MinCopies: 2}}))
	})
	err := c.RunUntil(func() bool { return c.first.Map() != nil && c.first.Map().Formed }, time.Minute)
	if gatewayWorkers > 0 {
		c.startGateway(gatewayWorkers)
	}
	return err
}

func (c *cluster) startNode(name string) {
	m := c.NewMachine(name)
	m.Disk().SyncLatency = 300 * time.Microsecond
	cfg := node.Config{
		Profile: partmap.Profile{Name: name, Addr: name + ":7000", PeerAddr: name + ":8000", Zone: name, Machine: name},
		Version: "cost", Workers: 1, MaxConnections: 100, MemoryLimit: 4 << 30, JournalBytes: node.DefaultJournalBytes, HistoryBudget: 2 << 30,
		FailureTimeout: node.DefaultFailureTimeout, RebuildAfter: node.DefaultRebuildAfter,
		Arena: store.NewArena(), Log: slog.New(slog.DiscardHandler),
	}
	if len(c.servers) > 0 {
		cfg.Join = []string{"n1:8000"}
	}
	c.servers = append(c.servers, m)
	p := m.Boot()
	p.Go(func() {
		n := must(node.Start(p, cfg, must(p.Listen(cfg.Addr)), must(p.Listen(cfg.PeerAddr))))
		if cfg.Join == nil {
			c.first = n
		}
	})
}

func (c *cluster) startGateway(workers int) {
	c.front = c.NewMachine("gateway")
	cfg := gateway.Config{Nodes: []string{"n1:7000"}, Addr: gatewayAddr, Workers: workers, RefuseAfter: gateway.DefaultRefuseAfter, Crossings: true}
	p := c.front.Boot()
	p.Go(func() { must(gateway.Start(p, cfg, must(p.Listen(gatewayAddr)), nil)) })
}

// actives returns the place among the servers of each partition's active.
func (c *cluster) actives() (places []int) {
	m := c.first.Map()
	for _, e := range m.Entries[:partitions] {
		places = append(places, slices.IndexFunc(c.servers, func(s *simhost.Machine) bool { return s.Name() == m.Name(e.Active.Node) }))
	}
	return places
}
