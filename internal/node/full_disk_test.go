//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/node"
)

// fillDisk leaves no byte free, as another program would.
func (n *fleetNode) fillDisk() { n.machine.Disk().Capacity = 0 }

func (n *fleetNode) freeDisk() { n.machine.Disk().Capacity = 1 << 40 }

// ask returns the last line of a command's reply.
func (f *fleet) ask(args ...string) (reply string) {
	to := f.nodes[len(f.nodes)-1]
	f.clients(to, 1, func(int) { reply = f.call(to, args...) })()
	return reply
}

func (f *fleet) want(reply string, args ...string) {
	f.Helper()
	if got := f.ask(args...); !strings.HasPrefix(got, reply) {
		f.Fatalf("%.80s gives %q, not %q", strings.Join(args, " "), got, reply)
	}
}

func TestOneFullDiskCostsWhatADeadNodeDoes(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			f := newFleet(t, nodes, 8)
			full := f.named(f.awaitSettled().Controller)
			full.fillDisk()
			f.run(5 * time.Second)
			for i := range 32 {
				f.want("+OK", "SET", fmt.Sprint(i), "v")
			}
			f.run(20 * time.Second)
			before := f.controller().Map()
			if slices.ContainsFunc(before.Entries[:8], func(e *partmap.Entry) bool { return e.Names(full.Self()) || len(e.Set) != min(3, nodes-1) }) {
				t.Error("it has a role still, or no spare stands in for it")
			}
			if f.run(time.Minute); f.controller().Map().Index != before.Index {
				t.Error("the map goes on changing")
			}
			full.freeDisk()
			f.await("whole again", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled && s.Healthy })
		})
	}
}

func TestReadsAreAnsweredWhenEveryJournalIsNearlyFull(t *testing.T) {
	const keys = 200
	f := newFleet(t, 3, 1)
	f.awaitSettled()
	f.want("+OK", "SET", "kept", "v")
	f.want("+OK", "SET", "late", "v", "EX", "100")
	f.want(":2", "HSET", "hash", "due", "v", "kept", "v")
	f.want("*1", "HEXPIRE", "hash", "39", "FIELDS", "1", "due")
	f.want(":2", "HSET", "counted", "due", "v", "kept", "v")
	f.want("*1", "HEXPIRE", "counted", "39", "FIELDS", "1", "due")
	for i := range keys {
		f.want("+OK", "SET", fmt.Sprint("spare", i), "v")
		f.want("+OK", "SET", fmt.Sprint("session", i), strings.Repeat("s", 4000), "PX", fmt.Sprint(15_000+100*i))
	}
	f.run(3 * time.Second)
	for _, n := range f.nodes {
		n.fillDisk()
	}
	f.run(40 * time.Second) // expiry takes half of each journal, and stops
	// Reads log the expiries that they meet. The values of all the sessions would not fit in the rest of a journal.
	sessionsAreGone := func(from int) {
		for i := from; i < keys; i++ {
			f.want("$-1", "GET", fmt.Sprint("session", i))
		}
		f.want(":1", "HLEN", "counted")
	}
	sessionsAreGone(keys - 20)
	f.want(":1", "DEL", "spare0")
	for i := 1; f.ask("DEL", fmt.Sprint("spare", i)) == ":1"; i++ {
		f.run(50 * ms)
	}
	f.want("-CLUSTERDOWN_UNAVAILABLE", "DEL", "kept")
	f.want("v", "GET", "kept")
	f.want("v", "HGET", "hash", "kept")
	f.want(":", "DBSIZE")
	sessionsAreGone(0)

	f.run(time.Minute)
	f.want("$-1", "GET", "late")
	f.want("*2", "HGETALL", "hash")
	for _, n := range f.nodes {
		n.freeDisk()
	}
	f.want("$-1", "GET", "late")
	sessionsAreGone(0)
}

func TestARebuildLeavesADiskItsReserve(t *testing.T) {
	f := filledFleet(t, 40)
	disk := f.nodes[2].machine.Disk()
	for _, free := range []int64{8 << 20, 2 << 20, 2 << 20, 2 << 20} { // in steps, so that it can trim its history
		disk.Capacity = min(disk.Capacity, disk.Used()+free)
		f.run(3 * time.Second)
	}
	f.requireRoom(time.Second)
	f.lose("a node", func(n *fleetNode) bool { return n.Name == "n1" })
	s := f.requireRoom(30 * time.Second)
	if i := slices.IndexFunc(s.Nodes, func(n admin.Node) bool { return strings.Contains(n.Problem, "full") }); i >= 0 {
		t.Errorf("%s: %s", s.Nodes[i].Name, s.Nodes[i].Problem)
	}
	if !mentions(s.Problems, "memory and disk") {
		t.Errorf("the problems are %q", s.Problems)
	}
	f.named("n2").freeDisk()
	f.await("healthy", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Healthy })
}

func (f *fleet) writeKeys(prefix string, keys int) {
	last := f.nodes[len(f.nodes)-1]
	f.clients(last, 16, func(i int) {
		for k := i; k < keys; k += 16 {
			if reply := f.call(last, "SET", fmt.Sprint(prefix, k), strings.Repeat("v", 8100)); reply != "+OK" {
				f.Errorf("a write got %q", reply)
			}
		}
	})()
}

func TestAStarvedNodeGetsItsRolesBackThoughTheDataHasGrown(t *testing.T) {
	f := filledFleet(t, 20)
	full := f.nodes[0]
	full.fillDisk()
	f.run(5 * time.Second)
	f.writeKeys("more", 400)
	f.run(20 * time.Second)
	full.freeDisk()
	f.await("given its share", time.Minute, time.Second, func(s *admin.Status) bool {
		return s.Settled && len(slices.DeleteFunc(s.Partitions, func(p admin.Partition) bool { return !slices.Contains(p.Plan, full.Name) })) == 24
	})
}

func TestTheSpareFileHidesNoFullDisk(t *testing.T) {
	// With so little history, no trim uses the file up.
	f := newFleet(t, 3, 1, func(_ int, cfg *node.Config) { cfg.HistoryAge, cfg.HistoryBudget = 24*time.Hour, 1<<20 })
	f.world.ShortIO = 0
	f.awaitSettled()
	f.writeKeys("key", 300)
	f.run(3 * time.Second)
	for k := range 60 { // so that the file is larger than is needed
		f.want(":1", "DEL", fmt.Sprint("key", k))
	}
	f.run(3 * time.Second)
	disk := f.nodes[0].machine.Disk()
	for range 50 {
		disk.Capacity = min(disk.Capacity, disk.Used())
		f.run(100 * ms)
	}
	if f.controller().Map().Node(f.nodes[0].Self()).Slow != admin.FullDisk {
		t.Error("the node is not failed over")
	}
	f.writeKeys("key", 16)
}

func TestDeletingKeysBringsAStarvedNodeBack(t *testing.T) {
	const keys = 600
	f := newFleet(t, 3, 8)
	f.world.ShortIO = 0
	f.awaitSettled()
	for _, n := range f.nodes {
		f.limit(n, smallLimit)
	}
	f.writeKeys("key", keys)
	f.run(3 * time.Second)
	disk := f.nodes[0].machine.Disk()
	disk.Capacity = disk.Used()
	if f.run(30 * time.Second); f.controller().Map().Node(f.nodes[0].Self()).Slow != admin.FullDisk || disk.Used() < keys*8100 {
		t.Fatalf("it has its roles still, or has given up keys that were not deleted: it uses %d bytes", disk.Used())
	}
	for k := range keys - 20 {
		f.want(":1", "DEL", fmt.Sprint("key", k))
	}
	f.await("whole again", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled && s.Healthy })
	f.writeKeys("key", 16)
}

func TestAStarvedNodeComesBackOnceTheKeysThatAreLeftFit(t *testing.T) {
	const keys = 1600
	f := newFleet(t, 3, 16, func(_ int, cfg *node.Config) { cfg.HistoryBudget = 1 << 20 })
	f.world.ShortIO = 0
	f.awaitSettled()
	f.writeKeys("key", keys)
	f.run(3 * time.Second)
	disk := f.nodes[0].machine.Disk()
	disk.Capacity = disk.Used()
	self := func() *partmap.Node { return f.controller().Map().Node(f.nodes[0].Self()) }
	f.run(5 * time.Second)
	for k := range keys * 9 / 20 {
		f.want(":1", "DEL", fmt.Sprint("key", k))
		if k != keys/20 {
			continue
		}
		if f.run(5 * time.Second); self().Slow != admin.FullDisk || self().Sheds {
			t.Fatalf("while the keys would not fit, it is %+v", self())
		}
	}
	f.await("whole again", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled && s.Healthy })
	f.writeKeys("key", 16)
}

func TestADiskIsGivenTheSmallKeysThatFitOnIt(t *testing.T) {
	f := newFleet(t, 4, 1)
	f.world.ShortIO = 0
	s := f.awaitSettled()
	for n := range 100 {
		f.want("", "EVAL", "for i = 1, 2000 do redis.call('SET', KEYS[1] .. i, 1) end return 1", "1", fmt.Sprintf("{a}%d:", n))
	}
	f.run(3 * time.Second)
	spare := f.nodes[slices.IndexFunc(f.nodes, func(n *fleetNode) bool { return !slices.Contains(s.Partitions[0].Plan, n.Name) })]
	disk := spare.machine.Disk()
	// That is room for two snapshots and the history, but would not be if a snapshot were as large as the keys in memory.
	disk.Capacity = disk.Used() + spare.Keeper().Journal.Size()*3/2 + 2*f.awaitSettled().Partitions[0].MemoryBytes
	f.run(5 * time.Second)
	if err := f.operate(admin.Request{Op: admin.OpMove, Node: spare.Name}); err != nil {
		t.Fatal(err)
	}
	f.await("moved", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Healthy && s.Settled && s.Partitions[0].Active == spare.Name })
	f.want("+OK", "SET", "{a}more", "v")
}

// The other nodes' data is too small for them to report in the ordinary way.
func TestAStarvedNodeKeepsItsCopiesIfNothingIsDeleted(t *testing.T) {
	f := newFleet(t, 3, 8)
	f.world.ShortIO = 0
	f.awaitSettled()
	f.writeKeys("key", 300)
	f.run(3 * time.Second)
	disk := f.nodes[0].machine.Disk()
	disk.Capacity = disk.Used()
	f.run(30 * time.Second)
	if n := f.controller().Map().Node(f.nodes[0].Self()); n.Slow != admin.FullDisk || n.Sheds {
		t.Fatalf("it is %+v", n)
	}
	for k := range 280 {
		f.want(":1", "DEL", fmt.Sprint("key", k))
	}
	f.await("whole again", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled && s.Healthy })
}

// Each disk has too little room to be given a copy, and the copies are too small to be reported.
func TestANodeWithLittleRoomKeepsTheCopiesThatItReturnsWith(t *testing.T) {
	f := newFleet(t, 4, 8)
	f.world.ShortIO = 0
	f.awaitSettled()
	for _, n := range f.nodes {
		disk := n.machine.Disk()
		disk.Capacity = disk.Used() + n.Keeper().Journal.Size()*5/4
	}
	f.run(5 * time.Second)
	away := f.nodes[1]
	away.process.Pause()
	if f.run(20 * time.Second); !f.controller().Map().Node(away.Self()).Away {
		t.Fatal("its copies are still planned on it")
	}
	away.process.Resume()
	f.await("whole again", time.Minute, 100*ms, func(s *admin.Status) bool { return s.Settled && s.Healthy })
}
