package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type nobody struct{}

func (nobody) Post() {}

// pair is two nodes with real links and keepers, one partition, and a test for a controller.
type pair struct {
	testing.TB
	world      *simhost.World
	m          *partmap.Map
	a, b       *node
	written    int
	valueBytes int
}

type node struct {
	*simhost.Machine
	*Links
	self   partmap.Member
	budget int64 // for history
	duties partition.Duties
	crew   *loop.Crew
	logged bytes.Buffer
}

// newPair returns a pair in which a is the only member.
func newPair(t testing.TB, seed uint64, historyBudget int64) *pair {
	p := &pair{TB: t, world: simhost.NewWorld(seed), valueBytes: 2000}
	t.Cleanup(p.world.Close)
	p.m = (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Copies: 2, MinCopies: 1}}).Blank()
	p.m.BeginAt(format.Latest)
	p.a = &node{Machine: p.world.NewMachine("a"), self: partmap.Member{Node: 1}, budget: historyBudget}
	p.b = &node{Machine: p.world.NewMachine("b"), self: partmap.Member{Node: 2}, budget: 1 << 30}
	p.boot(p.a)
	p.boot(p.b)
	p.epoch([]*node{p.a})
	return p
}

func (p *pair) change(c partmap.Command) {
	c.Base = p.m.Index
	p.m = p.m.Apply(&c, c.Base+1)
}

func (p *pair) epoch(set []*node, pending ...partmap.NodeID) {
	e := partmap.Entry{Active: set[0].self, Pending: pending}
	for _, n := range set {
		e.Set = append(e.Set, n.self)
	}
	p.change(partmap.Command{Changes: []partmap.Change{{Entry: e}}})
}

func (p *pair) boot(n *node) {
	n.PowerCut()
	n.self.Boot++
	h, log, addr := n.Boot(), slog.New(slog.NewTextHandler(&n.logged, &slog.HandlerOptions{Level: slog.LevelDebug})), n.Name()+":1"
	env := &partition.Env{Self: n.self, Settings: p.m.Settings, Lease: time.Millisecond, FailureTimeout: time.Hour, Arena: store.NewArena(), Log: log, Attention: nobody{}, Go: h.Go}
	env.ClockMs = func(host.Instant) int64 { return 1 }
	p.Cleanup(env.Arena.Close)
	must(0, blockfile.RemoveTemporaries(h.Disk()))
	k := must(keeper.Open(keeper.Config{Host: h, Env: env, Scheduler: scheduler.New(h, 1, scheduler.NoClients), JournalBytes: 2 << 20, HistoryBudget: n.budget, Threads: 1, Log: log, Fail: func(err error) { panic(err) }}))
	n.crew = loop.NewCrew(h)
	worker, port := must(n.crew.NewLoop()), must(h.Listen(addr))
	endpoint := &peer.Endpoint{Host: h, Identity: peer.Identity{Cluster: 1, Member: n.self}}
	n.Links = New(Config{Endpoint: endpoint, Workers: []*loop.Loop{worker}, Copies: k.Copies, Keeper: k, Map: func() *partmap.Map { return p.m }, Log: log})
	p.change(partmap.Command{Nodes: []*partmap.Node{{ID: n.self.Node, Boot: n.self.Boot, Profile: partmap.Profile{PeerAddr: addr}}}})
	k.Journal.Serve([]*loop.Loop{worker})
	k.Start()
	h.Go(worker.Run)
	h.Go(func() {
		for serial := uint64(1); ; serial++ {
			if c, purpose, _ := endpoint.Accept(must(port.Accept()), func() {}); purpose == peer.Bulk && c != nil {
				h.Go(func() { n.ServeBulk(c) })
			} else if c != nil {
				n.Accept(c, serial)
			}
		}
	})
	h.Go(func() {
		for ; ; h.Sleep(5 * time.Millisecond) {
			m, d := p.m, partition.Duties{}
			for i, e := range m.Entries {
				c := k.Copies.Get(record.PartitionID(i))
				c.SetEntry(e, n.Outlet, h.Now())
				c.Tick(&partition.Tick{Now: h.Now(), NowMs: 1, Map: m, Full: func(partmap.NodeID) admit.Shortage { return 0 }, Doubted: func(partmap.NodeID) bool { return false }}, &d)
			}
			for _, f := range d.FetchOld {
				n.FetchOlder(f)
			}
			n.duties = d
		}
	})
}

func (p *pair) await(what string, done func() bool) {
	p.Helper()
	if err := p.world.RunUntil(done, 20*time.Second); err != nil {
		p.Fatalf("%s: %v", what, err)
	}
}

// write saves some records on an active.
func (p *pair) write(n *node, records int) {
	p.Helper()
	p.writeTo(n.Copies.Get(0), n, records)
}

func (p *pair) writeTo(c *partition.Copy, n *node, records int) {
	p.Helper()
	h, done := n.Process(), false
	h.Go(func() {
		var txn partition.Txn
		var g partition.Gate
		for range records {
			for c.Begin(&txn, 0, admit.Change, &partition.Request{Now: h.Now(), Waker: nobody{}}).Outcome != partition.Go {
				h.Sleep(time.Millisecond)
			}
			p.written++
			txn.Tx.SetString([]byte{byte(p.written % 50)}, fmt.Appendf(nil, "%*d", p.valueBytes, p.written), 0)
			must(0, txn.Commit(false, &g))
			h.Sleep(200 * time.Microsecond)
		}
		for g.Poll(nobody{}, h.Now()).Outcome != partition.Go {
			h.Sleep(time.Millisecond)
		}
		done = true
	})
	p.await("the writes", func() bool { return done })
}

// history returns all that an active has kept of its records up to some index.
func (p *pair) history(n *node, last record.Index) (all []byte) {
	for before := last + 1; ; {
		c := n.Copies.Get(0)
		s, _ := c.ReadOlder(before-1, c.FailoverLog().At(before-1))
		if must(0, s.Load(n.Process().Disk(), nil)); s.Empty() {
			return all
		}
		all, before = slices.Concat([]byte(s.Run), all), s.First
	}
}

func TestNewCopyIsFilledAndGetsAllTheHistoryWhileLinksBreak(t *testing.T) {
	for name, c := range map[string]struct {
		records  int
		budget   int64
		refilled bool
	}{
		"on the link":     {20, 1 << 30, false},
		"from the files":  {1000, 1 << 30, false},
		"from a snapshot": {1500, 1 << 20, true},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				p := newPair(t, seed, c.budget)
				a, b := p.a, p.b
				p.write(a, c.records)
				p.epoch([]*node{a}, b.self.Node)
				for i := range 8 * time.Duration(seed) {
					p.world.After(i*7*time.Millisecond, func() { b.Process().ResetConnections(1) })
				}
				p.write(a, 20)
				p.epoch([]*node{a, b})
				p.write(a, 20)
				must(0, p.world.Run(3*time.Second))
				if refilled := strings.Contains(b.logged.String(), "refilled"); refilled != c.refilled || len(b.duties.Lacking) > 0 {
					t.Fatalf("refilled is %t, and history is lacking for %v", refilled, b.duties.Lacking)
				}
				last := record.Index(p.written)
				want := p.history(a, last)

				p.boot(b)
				p.epoch([]*node{b})
				p.write(b, 1)
				if got := p.history(b, last); len(want) == 0 || !bytes.HasSuffix(got, want) {
					t.Errorf("the old active had %d bytes of history, and the new one has %d, or others", len(want), len(got))
				}
			})
		}
	}
}

func TestMalformedMessageBreaksOnlyItsLink(t *testing.T) {
	noSuchPartition := make([]byte, 27)
	noSuchPartition[1] = 1
	for _, payload := range [][]byte{{1}, noSuchPartition} {
		p := newPair(t, 1, 1<<30)
		c := must(p.a.Endpoint.Dial("b:1", 2, peer.Replication))
		must(0, c.Send(payload))
		if _, err := c.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("after %x: %v", payload, err)
		}
		p.epoch([]*node{p.a, p.b})
		p.write(p.a, 1)
	}
}

func FuzzBulkRequest(f *testing.F) {
	for _, q := range []bulkRequest{{Epoch: 1}, {Want: wantRecords, Epoch: 1, Index: 1 << 63}, {Want: wantOlder, Epoch: 1, Index: 3}, {Want: wantOlder, Epoch: 1}, {Partition: 1}} {
		f.Add(peer.Encode(q))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		p := newPair(t, 1, 1<<30)
		p.write(p.a, 3)
		c := must(p.b.Endpoint.Dial("a:1", 1, peer.Bulk))
		c.SetTimeout(host.Forever)
		for err := c.Send(request); err == nil; {
			_, err = c.Receive()
		}
		p.write(p.a, 1)
	})
}
