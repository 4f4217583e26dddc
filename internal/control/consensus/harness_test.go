package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

var usual = timing.New(300*time.Millisecond, time.Minute)

// assembly runs real groups on simulated machines, and the test says which messages pass. It fails
// if a term has two leaders, a voter votes twice in one, or an index is committed with two terms.
type assembly struct {
	*testing.T
	world   *simhost.World
	voters  []*voter // by id; 0 is unused
	passes  filter
	first   *partmap.Map
	latency time.Duration
	loading time.Duration // between a boot and the opening of its group

	leaders   map[uint64]partmap.NodeID
	votes     map[[2]uint64]uint64 // by voter and term
	committed map[uint64]uint64
}

type voter struct {
	*Group
	*simhost.Machine
	id   partmap.NodeID
	boot partmap.BootID
	view *partmap.Map
}

type letter struct {
	from, to partmap.NodeID
	*Message
	raft *pb.Message // nil for a canvass or a report
}

func (l letter) is(kinds ...pb.MessageType) bool {
	return l.raft != nil && slices.Contains(kinds, l.raft.GetType())
}

type filter func(letter) bool

func everything(letter) bool { return true }
func nothing(letter) bool    { return false }

func among(ids ...partmap.NodeID) filter {
	return func(l letter) bool { return slices.Contains(ids, l.from) && slices.Contains(ids, l.to) }
}

func reportsAmong(ids ...partmap.NodeID) filter {
	return func(l letter) bool { return l.raft == nil && among(ids...)(l) }
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// convene returns a group that node 1 leads.
func convene(t *testing.T, voters int) (*assembly, []*voter) {
	a := bootVoters(t, voters)
	a.await("the first election", func(l letter) bool { return l.from == 1 || !l.is(pb.MsgPreVote) }, func() bool { return a.leader() == a.voters[1] })
	a.agree()
	return a, a.voters
}

func bootVoters(t *testing.T, voters int) *assembly {
	a := &assembly{
		T: t, world: simhost.NewWorld(1), voters: []*voter{nil}, passes: nothing,
		leaders: map[uint64]partmap.NodeID{}, votes: map[[2]uint64]uint64{}, committed: map[uint64]uint64{},
	}
	t.Cleanup(a.world.Close)
	m := (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Founders: voters}, Index: 1, Term: 1, LastNode: partmap.NodeID(voters)}).Blank()
	m.BeginAt(format.Latest)
	a.first = m
	for id := partmap.NodeID(1); int(id) <= voters; id++ {
		m.Nodes = append(m.Nodes, &partmap.Node{ID: id, FirstBoot: 1, Voter: true})
		a.voters = append(a.voters, &voter{Machine: a.world.NewMachine(fmt.Sprint("n", id)), id: id, view: m})
	}
	for _, v := range a.voters[1:] {
		must(0, Create(v.Boot(), v.id, m))
		v.Process().Kill()
	}
	for _, v := range a.voters[1:] {
		a.restart(v)
	}
	return a
}

// restart cuts the power and boots again, from an image of a disk if one is given.
func (a *assembly) restart(v *voter, image ...simhost.Image) {
	v.PowerCut()
	v.Group, v.view = nil, v.view.Directory(v.id).Blank()
	for _, i := range image {
		v.Disk().Restore(i)
	}
	v.boot++
	h := v.Boot()
	if a.loading > 0 {
		a.run(a.passes, a.loading)
	}
	l := must(loop.New(h))
	var task *loop.Task
	task = l.NewTask(func() {
		task.RunBy(v.Run(h.Now()))
		a.observe(v)
	})
	applied := func(m *partmap.Map, _ *Delta) {
		if m.Index > v.view.Index {
			v.view = m
		}
	}
	g, m, err := Open(Config{
		Host: h, Loop: l, Self: partmap.Member{Node: v.id, Boot: v.boot}, Timing: usual, Wake: task,
		View: func() *partmap.Map { return v.view }, Applied: applied, Fail: func(err error) { panic(err) }, Log: slog.New(slog.DiscardHandler),
		Send: func(to partmap.NodeID, m *Message) { a.send(letter{from: v.id, to: to, Message: m}) },
	})
	v.Group = must(g, err)
	applied(cmp.Or(m, a.first), nil) // an empty node gets a map from another, and that may be any old one
	h.Go(l.Run)
	task.Post()
}

func once[K, V comparable](seen map[K]V, key K, value V, format string) {
	if other, ok := seen[key]; ok && other != value {
		panic(fmt.Sprintf(format, key, other, value))
	}
	seen[key] = value
}

func (a *assembly) observe(v *voter) {
	if s := v.raft.BasicStatus(); s.RaftState == raft.StateLeader {
		once(a.leaders, s.GetTerm(), v.id, "term %d is led by both %d and %d")
	}
	first, _ := v.storage.FirstIndex()
	for i := max(first, v.applied.Index-min(v.applied.Index, 8)); i <= v.applied.Index; i++ {
		once(a.committed, i, v.positionOf(i).Term, "index %d is committed in both term %d and term %d")
	}
}

func (a *assembly) send(l letter) {
	if l.Raft != nil {
		l.raft = &pb.Message{}
		must(0, proto.Unmarshal(l.Raft, l.raft))
	}
	if l.is(pb.MsgVoteResp) && !l.raft.GetReject() {
		once(a.votes, [2]uint64{uint64(l.from), l.raft.GetTerm()}, uint64(l.to), "(voter, term) %v went to both %d and %d")
	}
	if a.passes(l) {
		a.deliver(l)
	}
}

// deliver leaves the sender's thread first, which could be preempted while the receiver restarts.
func (a *assembly) deliver(l letter) {
	a.world.After(a.latency, func() {
		if g := a.voters[l.to].Group; g != nil && a.voters[l.to].Process() != nil {
			g.Loop.Do(func() { must(0, g.Step(l.from, l.Message, g.Host.Now())) })
		}
	})
}

func (a *assembly) run(passes filter, d time.Duration) {
	a.Helper()
	a.passes = passes
	if err := a.world.Run(d); err != nil {
		a.Fatal(err)
	}
}

func (a *assembly) await(what string, passes filter, done func() bool) {
	a.Helper()
	a.passes = passes
	if err := a.world.RunUntil(done, 5*time.Second); err != nil {
		a.Fatalf("%s: %v", what, err)
	}
}

// leader returns the idle leader of the highest term, or nil.
func (a *assembly) leader() (leader *voter) {
	for _, v := range a.voters[1:] {
		if term, ok := v.Leading(); ok && v.Idle() && a.leaders[term+1] == 0 && (leader == nil || term > leader.hard.Term) {
			leader = v
		}
	}
	return leader
}

// agree heals the network, and waits until every voter votes and has applied all of a leader's log.
func (a *assembly) agree() {
	a.Helper()
	a.await("agreement", everything, func() bool {
		l := a.leader()
		return l != nil && !slices.ContainsFunc(a.voters[1:], func(v *voter) bool {
			return slices.Contains(l.view.Voters(), v.id) && (v.abstaining || v.writing || v.applied != l.applied || v.hard.Term != l.hard.Term)
		})
	})
}

// propose renames node 1, which is how a command is recognised later.
func (v *voter) propose(name string) { v.edit(1, func(n *partmap.Node) { n.Name = name }) }

func (v *voter) edit(id partmap.NodeID, change func(*partmap.Node)) {
	v.Loop.Do(func() {
		n := *v.current.Node(id)
		change(&n)
		_ = v.Propose(&partmap.Command{Base: v.current.Index, Nodes: []*partmap.Node{&n}}) // a deposed leader may refuse
	})
}

func (v *voter) has(name string) bool { return v.view.Name(1) == name }

func (a *assembly) commit(leader *voter, name string, passes filter) {
	a.Helper()
	leader.propose(name)
	a.await("the commit of "+name, passes, func() bool { return leader.has(name) && leader.Idle() })
}

func (a *assembly) wantEverywhere(name string) {
	a.Helper()
	a.agree()
	for _, v := range a.voters[1:] {
		if !v.has(name) {
			a.Fatalf("node %d has %q, not %q", v.id, v.view.Name(1), name)
		}
	}
}
