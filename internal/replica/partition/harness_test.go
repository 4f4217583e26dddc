package partition_test

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

// The harness runs real copies of one partition, and nothing happens unless a test says so:
// no map arrives, no message moves, no journal syncs and no time passes. The test is the
// controller. What reaches clients is checked by the witness, in witness_test.go.

const (
	lease          = 100 * time.Millisecond
	outwait        = 2 * lease
	failureTimeout = 300 * time.Millisecond
	nowMs          = 1_800_000_000_000
)

type cluster struct {
	*testing.T
	witness
	now     host.Instant
	lease   time.Duration // that actives ask for
	nodes   []*node
	current *partmap.Map
	entries map[record.Epoch]*partmap.Entry
	links   map[[2]*node]*link
}

type node struct {
	*partition.Copy
	cluster  *cluster
	name     string
	self     partmap.Member
	world    *simhost.World // its own, so that its journal runs only when it is told to
	machine  *simhost.Machine
	keeper   *keeper.Keeper
	view     *partmap.Map
	seen     record.Epoch // the highest that this boot was shown, in a map or by an active
	outlets  map[partmap.NodeID]*partition.Outlet
	duties   partition.Duties // of the last tick
	filling  *partition.Intake
	refill   bool
	heardAt  map[partmap.NodeID]host.Instant // by heartbeat
	aheadMs  int64                           // of its clock
	full     admit.Shortage
	slack    time.Duration
	longWork []func() // put aside, and not yet done
}

// link is a replication connection from an active, with the packets in flight.
type link struct {
	inlet *partition.Inlet
	out   [][]byte
}

// bell is a Waker that counts.
type bell struct{ rung int }

func (b *bell) Post() { b.rung++ }

// frozen is a process that reads the test's clock.
type frozen struct {
	*simhost.Process
	cluster *cluster
}

func (f frozen) Now() host.Instant     { return f.cluster.now }
func (f frozen) Sleep(d time.Duration) { f.cluster.wait(d) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// start returns four nodes, the first few of which are serving epoch 1 with a as the active. They use leases, so
// that a read can be answered with no further step.
func start(t *testing.T, members int) (k *cluster, a, b, c, d *node) {
	return startWithLease(t, members, lease)
}

func startWithLease(t *testing.T, members int, lease time.Duration) (k *cluster, a, b, c, d *node) {
	k = &cluster{T: t, lease: lease, now: 1, entries: map[record.Epoch]*partmap.Entry{}, links: map[[2]*node]*link{}}
	k.current = (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Copies: 3, MinCopies: 2}, Formed: true}).Blank()
	k.current.BeginAt(format.Latest)
	for i, name := range []string{"a", "b", "c", "d"} {
		n := &node{cluster: k, name: name, self: partmap.Member{Node: partmap.NodeID(i + 1)}, world: simhost.NewWorld(uint64(i))}
		t.Cleanup(n.world.Close)
		n.machine, k.nodes = n.world.NewMachine(name), append(k.nodes, n)
		n.boot()
	}
	k.epoch(partmap.Created, k.nodes[:members])
	k.settle(k.nodes...)
	return k, k.nodes[0], k.nodes[1], k.nodes[2], k.nodes[3]
}

func set(activeFirst ...*node) []*node { return activeFirst }

func (k *cluster) change(c partmap.Command) {
	c.Base = k.current.Index
	k.current = k.current.Apply(&c, c.Base+1)
	k.entries[k.current.Entries[0].Epoch] = k.current.Entries[0]
}

// epoch starts the next epoch in the map. Nobody hears of it until they learn.
func (k *cluster) epoch(cause partmap.Cause, members []*node, pending ...*node) {
	e := partmap.Entry{Active: members[0].self, Cause: cause}
	for _, n := range members {
		e.Set = append(e.Set, n.self)
	}
	for _, n := range pending {
		e.Pending = append(e.Pending, n.self.Node)
	}
	k.change(partmap.Command{Changes: []partmap.Change{{Entry: e}}})
}

// prefer makes the plan ask for a handover to n.
func (k *cluster) prefer(n *node) {
	k.change(partmap.Command{Plan: []partmap.PlanRow{{Nodes: []partmap.NodeID{n.self.Node}}}})
}

func (k *cluster) wait(d time.Duration) { k.now = k.now.Add(d) }

// round returns one of each step that these nodes can take among themselves.
func (k *cluster) round(nodes ...*node) (steps []func()) {
	for _, n := range nodes {
		steps = append(steps, n.learn, n.tick, n.sync, n.fill, n.work)
		for _, to := range nodes {
			if to != n {
				steps = append(steps, func() { n.send(to) }, func() { n.deliver(to) }, func() { to.reply(n) }, func() { n.heartbeat(to) })
			}
		}
	}
	return append(steps, func() { k.wait(lease / 4) })
}

// run lets these nodes work among themselves for some rounds. The others are as good as frozen.
func (k *cluster) run(rounds int, nodes ...*node) {
	for range rounds {
		for _, step := range k.round(nodes...) {
			step()
		}
	}
}

// settle runs for long enough to open an epoch and fill a copy.
func (k *cluster) settle(nodes ...*node) { k.run(12, nodes...) }

func (n *node) boot() {
	k := n.cluster
	n.self.Boot, n.longWork = n.self.Boot+1, nil
	env := &partition.Env{
		Self: n.self, Settings: k.current.Settings, FailureTimeout: failureTimeout, Lease: k.lease,
		ClockMs: func(host.Instant) int64 { return n.nowMs() },
		Arena:   store.NewArena(), Log: slog.New(slog.DiscardHandler), Attention: new(bell),
		Mail: partition.NewReady[*partition.Copy](new(bell)),
		Go:   func(work func()) { n.longWork = append(n.longWork, work) },
	}
	k.Cleanup(env.Arena.Close)
	h := frozen{n.machine.Boot(), k}
	n.keeper = must(keeper.Open(keeper.Config{Host: h, Env: env, Scheduler: scheduler.New(h, 1, scheduler.NoClients), JournalBytes: 1 << 20, Threads: 1, Log: env.Log, Fail: func(err error) { panic(err) }}))
	env.DiskShortage = nil // the keeper is not started, so it has not measured the disk
	h.Go(func() { _ = n.keeper.Journal.Run(func(time.Duration) {}) })
	n.Copy, n.view, n.seen, n.filling = n.keeper.Copies.Get(0), k.current.Blank(), 0, nil
	n.heardAt = map[partmap.NodeID]host.Instant{}
	n.outlets = map[partmap.NodeID]*partition.Outlet{}
	k.change(partmap.Command{Nodes: []*partmap.Node{{ID: n.self.Node, Boot: n.self.Boot, Profile: partmap.Profile{Name: n.name}}}})
}

// restart cuts the power and boots again, from an image of a disk if one is given.
func (n *node) restart(image ...simhost.Image) {
	n.machine.PowerCut()
	for _, other := range n.cluster.nodes {
		n.hangUp(other)
		other.hangUp(n)
	}
	for _, i := range image {
		n.machine.Disk().Restore(i)
	}
	n.boot()
}

func (n *node) outlet(id partmap.NodeID) *partition.Outlet {
	if n.outlets[id] == nil {
		n.outlets[id] = partition.NewOutlet(new(bell), n.keeper.Env.Lease)
	}
	return n.outlets[id]
}

// learn gives n the current map.
func (n *node) learn() {
	n.view = n.cluster.current
	n.seen = max(n.seen, n.view.Entries[0].Epoch)
	n.SetEntry(n.view.Entries[0], n.outlet, n.cluster.now)
}

func (n *node) nowMs() int64 { return nowMs + time.Duration(n.cluster.now).Milliseconds() + n.aheadMs }

func (n *node) tick() {
	n.duties = partition.Duties{Again: host.Never}
	n.Tick(&partition.Tick{
		Now: n.cluster.now, NowMs: n.nowMs(), Map: n.view, Random: n.world.Rand().Uint64(), HandOvers: 1, Slack: n.slack,
		Full:    func(partmap.NodeID) admit.Shortage { return n.full },
		Doubted: func(id partmap.NodeID) bool { return n.cluster.now.Sub(n.heardAt[id]) > lease },
	}, &n.duties)
}

// work does what n has put aside for another thread.
func (n *node) work() {
	for len(n.longWork) > 0 {
		work := n.longWork[0]
		n.longWork = n.longWork[1:]
		work()
	}
	for _, c := range n.duties.Orphans {
		if c.OnlyTail() {
			_ = n.keeper.SetTailAside(c) // the list may be from before the last one was written
		}
	}
}

// sync lets n's journal write what it has. Any other use of n's disk may do so too.
func (n *node) sync() {
	if err := n.world.Run(50 * time.Millisecond); err != nil {
		n.cluster.Fatal(err)
	}
}

func (n *node) link(to *node) *link {
	key := [2]*node{n, to}
	if n.cluster.links[key] == nil {
		n.cluster.links[key] = &link{inlet: partition.NewInlet(n.self, nil, new(bell))}
	}
	return n.cluster.links[key]
}

// hangUp breaks n's link to another node, and loses what is in flight.
func (n *node) hangUp(to *node) {
	n.link(to).inlet.Close(to.keeper.Copies, n.cluster.now)
	n.outlet(to.self.Node).Reset(to.self.Node, n.keeper.Copies, n.cluster.now)
	delete(n.cluster.links, [2]*node{n, to})
}

// send puts what the active n has for a follower in flight.
func (n *node) send(to *node) {
	l, o := n.link(to), n.outlet(to.self.Node)
	for sent := -1; sent < len(l.out); {
		sent = len(l.out)
		frames, rest, _ := o.SendFrames(nil, n.cluster.now)
		messages, _ := o.SendMessages(nil, n.cluster.now)
		for _, packet := range [][]byte{append(frames, rest...), messages} {
			if len(packet) > 0 {
				l.out = append(l.out, packet)
			}
		}
	}
}

// deliver lets what n has sent arrive.
func (n *node) deliver(to *node) {
	l := n.link(to)
	for _, packet := range l.out {
		to.seen = max(to.seen, partition.HighestEpoch(packet))
		to.take(l.inlet, packet)
	}
	l.out = nil
}

// take gives n a packet, and returns who is to be filled, if anybody is.
func (n *node) take(in *partition.Inlet, packet []byte) (filled *partition.Intake) {
	want(n.cluster, "taking a packet", in.TakePacket(packet, n.keeper.Copies, n.cluster.now, func(f *partition.Intake, kind partition.Kind) {
		filled, n.filling, n.refill = f, f, kind == partition.Refill
	}), nil)
	return filled
}

// reply carries a follower's answer back to an active.
func (n *node) reply(to *node) { n.lateReply(to, 0) }

func (n *node) lateReply(to *node, delay time.Duration) {
	k := n.cluster
	answer := to.link(n).inlet.Answer(nil)
	if k.wait(delay); len(answer) == 0 {
		return
	}
	for _, m := range partition.Messages(answer) {
		if m.Epoch < n.seen && m.Kind != partition.Leave {
			k.Fatalf("%s has seen epoch %d, but sent message kind %d in epoch %d", n.name, n.seen, m.Kind, m.Epoch)
		}
	}
	saved, leased := to.Marks().Saved, to.LeaseFrom(n.self.Node)
	want(k, "taking an answer", to.outlet(n.self.Node).TakeAnswer(answer, n.self, to.keeper.Copies, k.now), nil)
	if epoch := to.Seal(); epoch < n.seen && (to.Marks().Saved > saved || to.LeaseFrom(n.self.Node) > leased) {
		k.Fatalf("%s has seen epoch %d, but its answer saved records or granted a lease in epoch %d", n.name, n.seen, epoch)
	}
}

// heartbeat asks for a lease, behind whatever is in flight, and reports whether n then holds one.
func (n *node) heartbeat(to *node) bool {
	n.lateHeartbeat(to, 0)
	return n.LeaseFrom(to.self.Node) > n.cluster.now
}

// lateHeartbeat is one whose answer takes so long to come.
func (n *node) lateHeartbeat(to *node, delay time.Duration) {
	l := n.link(to)
	n.heardAt[to.self.Node], to.heardAt[n.self.Node] = n.cluster.now, n.cluster.now
	l.out = append(l.out, n.outlet(to.self.Node).AskForLease(n.cluster.now))
	n.deliver(to)
	to.lateReply(n, delay)
}

// fill fetches what the active told n to fetch, if anything.
func (n *node) fill() {
	f := n.filling
	if n.filling = nil; f == nil {
		return
	}
	defer f.EndFill()
	source := n.cluster.nodes[slices.IndexFunc(n.cluster.nodes, func(o *node) bool { return o.self.Node == f.Active().Node })]
	if n.refill {
		in := n.fetchSnapshot(f, source)
		if in == nil {
			return
		}
		defer in.Discard()
		if in.Commit() != nil {
			return
		}
	}
	for next, err := f.Next(); err == nil; next, err = f.Next() {
		s, err := source.ReadLog(f.Epoch(), next)
		if err != nil || s.Empty() || s.Load(source.disk(), nil) != nil || f.Fill(&s) != nil {
			return
		}
	}
}

func (n *node) fetchSnapshot(f *partition.Intake, source *node) *keeper.Installer {
	if fresh := source.StartFresh(f.Epoch()); fresh != nil {
		defer fresh.Close()
		return n.install(f.NewRefill(*fresh.Base()), fresh.Next)
	}
	s, err := source.OpenSnapshot(source.disk(), f.Epoch())
	if err != nil {
		return nil
	}
	defer s.Close()
	return n.install(f.NewRefill(s.Base), s.Next)
}

func (n *node) install(swap *partition.Swap, next func() ([]byte, error)) *keeper.Installer {
	in := n.keeper.Install(swap)
	for block, err := next(); !errors.Is(err, io.EOF); block, err = next() {
		want(n.cluster, "copying a snapshot", errors.Join(err, in.Add(block)), nil)
	}
	return in
}

func (n *node) disk() host.Disk { return n.machine.Process().Disk() }
