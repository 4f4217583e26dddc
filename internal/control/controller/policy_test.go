package controller

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// board is a controller, on node e, with one partition and five nodes that report as a test says.
// An entry is written as "ab'c +d": the set, active first, with a prime for each restart, then the pending.
// A question mark is for a placeholder.
type board struct {
	*Controller
	m       *partmap.Map
	now     host.Instant
	boots   map[partmap.NodeID]partmap.BootID
	reports map[partmap.NodeID]*Report // a node with none is silent
	dead    []partmap.NodeID           // their addresses refuse connections
	behind  partmap.NodeID             // its copies have not acted on any map
	held    map[heldFence]host.Instant
	onEpoch func(old, next *partmap.Entry)
}

const a, b, c, d, e partmap.NodeID = 1, 2, 3, 4, 5

func nameOf(id partmap.NodeID) string { return string(rune('a' + id - 1)) }

func newBoard(set ...partmap.NodeID) *board {
	o := &board{now: 1, held: map[heldFence]host.Instant{}, boots: map[partmap.NodeID]partmap.BootID{}, reports: map[partmap.NodeID]*Report{}}
	o.Controller = New(Config{
		Self: e, Timing: timing.New(50*time.Millisecond, time.Minute), Resign: func() {}, Log: slog.New(slog.DiscardHandler),
		Refuses: func(id partmap.NodeID) bool { return slices.Contains(o.dead, id) },
		Logged:  func(uint64) []partmap.NodeID { return slices.Collect(maps.Keys(o.reports)) },
		Probe: func(id, _ partmap.NodeID, asked host.Instant) {
			if r := o.reports[id]; r != nil {
				r.Probed = asked
			}
		},
	}, o.now)
	o.m = (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Copies: len(set), MinCopies: min(2, len(set))}}).Blank()
	o.m.BeginAt(format.Latest)
	first := &partmap.Command{LayOut: [][]partmap.NodeID{set}, Formed: true}
	for id := a; id <= e; id++ {
		o.restart(id)
		first.Nodes = append(first.Nodes, &partmap.Node{Profile: o.reports[id].Profile, ID: id, Boot: 1, Voter: true})
	}
	o.m = o.m.Apply(first, 1)
	o.run(time.Second)
	return o
}

func (o *board) member(id partmap.NodeID) partmap.Member {
	return partmap.Member{Node: id, Boot: o.boots[id]}
}

func (o *board) epoch() record.Epoch { return o.m.Entries[0].Epoch }

func (o *board) restart(ids ...partmap.NodeID) {
	for _, id := range ids {
		o.boots[id]++
		o.reports[id] = &Report{Profile: partmap.Profile{Name: nameOf(id), PeerAddr: nameOf(id), Machine: nameOf(id)}}
	}
}

// kill silences nodes, and makes all the others accuse them.
func (o *board) kill(ids ...partmap.NodeID) {
	for _, id := range ids {
		delete(o.reports, id)
		for other := range o.reports {
			o.accuse(other, id)
		}
	}
}

func (o *board) accuse(from, to partmap.NodeID) {
	o.reports[from].Unreachable = append(o.reports[from].Unreachable, o.member(to))
}

func (o *board) propose(from partmap.NodeID, p partmap.Proposal) {
	p.Epoch = o.epoch()
	o.reports[from].Proposals = []partmap.Proposal{p}
}

func (o *board) answer(from partmap.NodeID, branch record.BranchID, last record.Index) *partmap.Answer {
	o.reports[from].Answers = []partmap.Answer{{Epoch: o.epoch(), Branch: branch, Point: record.Point{Index: last}}}
	return &o.reports[from].Answers[0]
}

func (o *board) report() {
	for id := a; id <= e; id++ {
		if r := o.reports[id]; r != nil {
			sent := *r
			sent.MapIndex, sent.Surveyed = o.m.Index, o.m.Index
			if id == o.behind {
				sent.Surveyed = 0
			}
			o.Report(o.member(id), &sent, o.now)
			o.witness(id)
		}
	}
}

func (o *board) run(span time.Duration) {
	for until := o.now.Add(span); o.now < until; o.now = o.now.Add(10 * time.Millisecond) {
		o.report()
		if command, _ := o.Decide(o.m, o.now); command != nil {
			old := o.m.Entries[0]
			if o.m = o.m.Apply(command, o.m.Index+1); o.onEpoch != nil && o.m.Entries[0] != old {
				o.onEpoch(old, o.m.Entries[0])
			}
		}
	}
}

func (o *board) operate(q admin.Request) (err error) {
	o.Submit(&Request{Admin: &q, Done: func(_ Result, e error) { err = e }})
	o.run(20 * time.Millisecond)
	return err
}

func (o *board) String() string {
	entry := o.m.Entries[0]
	show := func(m partmap.Member) string {
		if m.IsPlaceholder() {
			return nameOf(m.Node) + "?"
		}
		return nameOf(m.Node) + strings.Repeat("'", int(m.Boot-1))
	}
	var replicas []string
	for _, m := range entry.Set {
		if m != entry.Active {
			replicas = append(replicas, show(m))
		}
	}
	slices.Sort(replicas)
	s := show(entry.Active) + strings.Join(replicas, "")
	for _, id := range entry.Pending {
		s += " +" + nameOf(id)
	}
	return s
}

type row struct {
	name  string
	event func(*board)
	want  string
}

// Its one answer is the whole set's, and has only one bad disk.
func TestALoneCopyIsRecoveredOnlyIfItIsSound(t *testing.T) {
	for _, r := range []row{
		{"sound", func(o *board) { o.answer(a, 1, 5) }, "a': recovery"},
		{"empty", func(o *board) { o.answer(a, 0, 0) }, "a: created"},
		{"damaged", func(o *board) { o.answer(a, 1, 5).Damaged = true }, "a: created"},
	} {
		o := newBoard(a)
		o.restart(a)
		r.event(o)
		o.run(200 * time.Millisecond)
		if got := fmt.Sprint(o, ": ", o.m.Entries[0].Cause); got != r.want {
			t.Errorf("%s: got %q, want %q", r.name, got, r.want)
		}
	}
}

func checkRows(t *testing.T, rows []row) {
	for _, r := range rows {
		t.Run(r.name, func(t *testing.T) {
			o := newBoard(a, b, c)
			r.event(o)
			o.run(200 * time.Millisecond)
			if got := fmt.Sprint(o, ": ", o.m.Entries[0].Cause); got != r.want {
				t.Errorf("got %q, want %q", got, r.want)
			}
		})
	}
}

func TestRolePolicy(t *testing.T) {
	withoutC := func(o *board) {
		o.restart(c)
		o.run(100 * time.Millisecond)
	}
	twoSlow := func(o *board) {
		o.reports[a].Slow = []Laggard{{Member: o.member(b), Cause: admin.SlowDisk}, {Member: o.member(c), Cause: admin.SlowDisk}}
	}
	checkRows(t, []row{
		{"nothing happens", func(o *board) { o.run(time.Minute) }, "abc: created"},
		{"the active dies", func(o *board) { o.kill(a) }, "bc: failover"},
		{"a replica dies", func(o *board) { o.kill(b) }, "ac: shrink"},
		{"a node dies unwatched", func(o *board) { delete(o.reports, b); o.run(o.Timing.Unreported) }, "ac: shrink"},
		{"silence while the controller was paused proves nothing", func(o *board) {
			delete(o.reports, b)
			o.now = o.now.Add(time.Minute)
			o.Paused(time.Minute, o.now)
		}, "abc: created"},
		{"the active restarts", func(o *board) { o.restart(a) }, "bc +a: failover"},
		{"the set never falls below two", func(o *board) { o.kill(a, b) }, "cab +d: failover"},
		{"failover prefers a copy with all the history", func(o *board) {
			o.reports[b].Lacking = []record.PartitionID{0}
			o.kill(a)
		}, "cb: failover"},
		{"a cut costs the replica its place", func(o *board) { o.accuse(a, b); o.accuse(b, a) }, "ac: shrink"},
		{"an active cut from both costs it its own", func(o *board) { o.accuse(b, a); o.accuse(c, a) }, "bc: failover"},
		{"the active's disk stalls while its network is healthy", func(o *board) {
			o.reports[a].Stalls = []partmap.Stall{{Epoch: 1, Node: a}}
		}, "bc: failover"},
		{"a replica is slow", func(o *board) { o.reports[a].Slow = []Laggard{{Member: o.member(c), Cause: admin.SlowDisk}} }, "ab: shrink"},
		{"two slow replicas of five nodes pass for an overload", twoSlow, "abc: created"},
		{"unless they hang", func(o *board) {
			twoSlow(o)
			for _, id := range []partmap.NodeID{b, c} {
				o.reports[a].Stalls = []partmap.Stall{{Epoch: o.m.Entries[0].Epoch, Node: id}}
				o.run(100 * time.Millisecond)
			}
		}, "ac +b +d: fill"},
		{"a partition that one of them stalls does not count on filling the other", func(o *board) {
			withoutC(o)
			twoSlow(o)
			o.reports[a].Stalls = []partmap.Stall{{Epoch: o.m.Entries[0].Epoch, Node: b}}
		}, "ab +c +d: fill"},
		{"a stall of an earlier epoch", func(o *board) {
			withoutC(o)
			o.reports[a].Stalls = []partmap.Stall{{Epoch: 1, Node: a}}
		}, "ab +c: shrink"},
		{"an admission", func(o *board) {
			withoutC(o)
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(c)}})
		}, "abc': grow"},
		{"an admission delayed past the copy's wipe is settled", func(o *board) {
			withoutC(o)
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(c)}})
			o.restart(c)
		}, "ab +c: settle"},
		{"an admission of an earlier epoch", func(o *board) {
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(d)}})
			delayed := o.reports[a].Proposals
			o.reports[a].Proposals = nil
			withoutC(o)
			o.reports[a].Proposals = delayed
		}, "ab +c: shrink"},
		{"a handover", func(o *board) { o.propose(a, partmap.Proposal{Successor: o.member(b)}) }, "bac: handover"},
		{"a handover to a node that has restarted", func(o *board) {
			o.propose(a, partmap.Proposal{Successor: o.member(b)})
			o.restart(b)
		}, "ac +b: shrink"},
		{"a handover to a stranger is settled", func(o *board) { o.propose(a, partmap.Proposal{Successor: o.member(d)}) }, "abc: settle"},
		{"a hand-back of an earlier epoch", func(o *board) {
			withoutC(o)
			o.reports[a].Proposals = []partmap.Proposal{{Epoch: 1, Successor: o.member(b)}}
		}, "ab +c: shrink"},
		{"a move keeps the old copy until the new one has its history", func(o *board) {
			_ = o.operate(admin.Request{Op: admin.OpMove, Node: "d", From: "c"})
			o.reports[d].Lacking = []record.PartitionID{0}
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(d)}})
		}, "abcd: grow"},
		{"and then drops it", func(o *board) {
			_ = o.operate(admin.Request{Op: admin.OpMove, Node: "d", From: "c"})
			o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(d)}})
		}, "abd: shrink"},
	})
}

func TestRecoveryPolicy(t *testing.T) {
	const waits = "abc: created"
	all := func(then func(*board)) func(*board) {
		return func(o *board) {
			o.restart(a, b, c)
			then(o)
		}
	}
	oneAway := func(then func(*board)) func(*board) {
		return func(o *board) {
			o.restart(a, b, c)
			o.run(10 * time.Millisecond)
			o.kill(c)
			o.run(time.Second)
			then(o)
		}
	}
	checkRows(t, []row{
		{"one answer is not enough", all(func(o *board) { o.answer(b, 1, 5) }), waits},
		{"the longer log wins, and the set stays", all(func(o *board) { o.answer(a, 1, 5); o.answer(b, 1, 6) }), "b'ac: recovery"},
		{"a later branch beats a longer log", all(func(o *board) { o.answer(a, 1, 9); o.answer(c, 2, 6) }), "c'ab: recovery"},
		{"a tie goes by the plan", all(func(o *board) { o.answer(c, 1, 5); o.answer(b, 1, 5) }), "b'ac: recovery"},
		{"a damaged copy loses a tie", all(func(o *board) { o.answer(a, 1, 5).Damaged = true; o.answer(b, 1, 5); o.answer(c, 1, 5) }), "b'ac: recovery"},
		{"two answers suffice while the third node stays away", oneAway(func(o *board) { o.answer(a, 1, 5); o.answer(b, 1, 5) }), "a'bc: recovery"},
		{"an answer for an earlier epoch does not count", func(o *board) {
			o.propose(a, partmap.Proposal{})
			o.run(20 * time.Millisecond)
			o.restart(a, b, c)
			o.answer(a, 1, 5)
			o.answer(b, 1, 5).Epoch = 1
		}, "abc: settle"},
		{"an answer of an earlier boot does not count", all(func(o *board) {
			o.answer(a, 1, 5)
			o.run(20 * time.Millisecond)
			o.restart(a)
			o.answer(b, 1, 5)
		}), waits},
		{"an empty disk does not count while a node is silent", oneAway(func(o *board) { o.answer(a, 1, 5); o.answer(b, 0, 0) }), waits},
		{"nor does a damaged one", oneAway(func(o *board) { o.answer(a, 1, 5); o.answer(b, 1, 3).Damaged = true }), waits},
		{"a disk beside two empty ones may be old", all(func(o *board) { o.answer(a, 0, 0); o.answer(b, 1, 5); o.answer(c, 0, 0) }), waits},
		{"a live set whose copies are all damaged keeps its roles", func(o *board) {
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, 1, 5).Damaged = true
			}
			o.reports[a].Stalls = []partmap.Stall{{Epoch: 1, Node: a}}
		}, waits},
		{"an operator may restart a live set whose copies are all damaged", func(o *board) {
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, 1, 5).Damaged = true
			}
			o.run(20 * time.Millisecond)
			_ = o.insist(admin.Request{Op: admin.OpRecover})
		}, "ab?c?: forced-recovery"},
		{"empty disks alone never do", all(func(o *board) { o.answer(a, 0, 0); o.answer(b, 0, 0); o.answer(c, 0, 0) }), waits},
		{"a live member beats any answer", func(o *board) {
			o.restart(a, b)
			o.answer(a, 9, 9)
			o.answer(b, 9, 9)
		}, "cab: failover"},
		{"a winner that restarts at once is recovered again", all(func(o *board) {
			o.answer(a, 1, 5)
			o.answer(b, 1, 5)
			o.run(20 * time.Millisecond)
			o.restart(a)
			o.answer(a, 1, 5)
			o.answer(b, 1, 5)
		}), "a''bc: recovery"},
		{"an operator may accept the loss", oneAway(func(o *board) {
			o.answer(a, 1, 5)
			o.answer(b, 0, 0)
			_ = o.insist(admin.Request{Op: admin.OpRecover})
		}), "a'b?c?: forced-recovery"},
		{"a dry run changes nothing", oneAway(func(o *board) {
			o.answer(a, 1, 5)
			o.answer(b, 0, 0)
			_ = o.operate(admin.Request{Op: admin.OpRecover, DryRun: true})
		}), waits},
	})
}

func TestSetOfTwoRecoversWithOneEmptyDisk(t *testing.T) {
	o := newBoard(a, b)
	o.restart(a, b)
	o.answer(a, 0, 0)
	o.answer(b, 1, 5)
	if o.run(time.Second); o.String() != "b'a" {
		t.Errorf("got %s", o)
	}
}

func TestUnsafeOperationsAreRefused(t *testing.T) {
	for want, q := range map[string]admin.Request{
		"drain it first":        {Op: admin.OpRemove, Node: "a"},
		"no node named":         {Op: admin.OpDrain, Node: "z"},
		"there is no partition": {Op: admin.OpMove, Node: "d", Partition: 1},
		"holds no copy":         {Op: admin.OpMove, Node: "d", From: "e"},
	} {
		o := newBoard(a, b, c)
		before := o.m
		if err := o.operate(q); err == nil || !strings.Contains(err.Error(), want) || o.m != before {
			t.Errorf("%+v: got %v, want %q", q, err, want)
		}
	}
}

// Without b's disk, one crash of a would leave a single answer, and the partition would wait for an operator.
func TestDownNodeIsNotRemovedUntilItsCopyIsReplaced(t *testing.T) {
	o, remove := newBoard(a, b), admin.Request{Op: admin.OpRemove, Node: "b"}
	o.kill(b)
	o.run(time.Second)
	if err := o.operate(remove); err == nil || !strings.Contains(err.Error(), "still counts on") {
		t.Fatalf("with %s, got %v", o, err)
	}
	o.propose(a, partmap.Proposal{Admit: []partmap.Member{o.member(o.m.Entries[0].Pending[0])}})
	o.run(time.Second)
	if err := o.operate(remove); err != nil || o.m.Node(b) != nil {
		t.Errorf("with %s, got %v", o, err)
	}
}

// Reports go with heartbeats, which are an eighth of the failure timeout apart.
func TestSilenceIsBorneForALongFailureTimeout(t *testing.T) {
	o := newBoard(a, b, c)
	o.Timing = timing.New(30*time.Second, time.Minute)
	delete(o.reports, b)
	if o.run(29 * time.Second); o.m.Node(b).Down {
		t.Error("b is down too soon")
	}
	if o.run(2 * time.Second); !o.m.Node(b).Down {
		t.Error("b is not down")
	}
}

// Whatever nodes report, and whomever the controller suspects, each epoch keeps the rules.
func TestEveryEpochKeepsTheRulesWhateverIsReported(t *testing.T) {
	causes := map[partmap.Cause]bool{}
	for seed := range uint64(150) {
		o, dice := newBoard(a, b, c), rand.New(rand.NewPCG(seed, 0))
		o.onEpoch = func(old, next *partmap.Entry) {
			causes[next.Cause] = true
			if why := o.breach(old, next); why != "" {
				t.Fatalf("seed %d: %s, from %+v to %+v", seed, why, old, next)
			}
		}
		for range 200 {
			id, other, entry := a+partmap.NodeID(dice.IntN(4)), a+partmap.NodeID(dice.IntN(5)), o.m.Entries[0]
			switch r, n := o.reports[id], dice.IntN(12); {
			case r == nil || n == 0:
				o.restart(id)
			case n == 1:
				o.kill(id)
			case n == 2 && other != id:
				o.accuse(id, other)
			case n == 3:
				r.Slow, r.Stopping = []Laggard{{Member: o.member(other), Cause: admin.SlowDisk}}, dice.IntN(4) == 0
			case n == 4:
				_ = o.operate(admin.Request{Op: []admin.Op{admin.OpMove, admin.OpDrain, admin.OpUndrain}[dice.IntN(3)], Node: nameOf(other)})
			case n < 7:
				*r = Report{Profile: r.Profile}
			case entry.Active == o.member(id) && n < 9:
				o.propose(id, partmap.Proposal{Successor: o.member(other)})
			case entry.Active == o.member(id) && other != id:
				o.propose(id, partmap.Proposal{Admit: []partmap.Member{o.member(other)}})
			case entry.Names(id) && !slices.Contains(entry.Set, o.member(id)):
				o.answer(id, record.BranchID(1+dice.IntN(2)), record.Index(dice.IntN(3)))
			}
			o.run(time.Duration(dice.IntN(1<<dice.IntN(10))) * time.Millisecond)
		}
	}
	if len(causes) < 7 {
		t.Errorf("only these causes came up: %v", causes)
	}
}

// breach says which rule an epoch breaks, going by the reports that the controller holds.
func (o *board) breach(old, next *partmap.Entry) string {
	var proposal partmap.Proposal
	var answers int
	for _, s := range o.nodes {
		if s.report == nil {
			continue
		}
		if r := s.report; len(r.Proposals) > 0 && r.Proposals[0].Epoch == old.Epoch {
			proposal = r.Proposals[0]
		} else if len(r.Answers) > 0 && r.Answers[0].Epoch == old.Epoch {
			answers++
		}
	}
	allowed := slices.Concat(old.Set, proposal.Admit)
	if next.Cause == partmap.Recovery {
		if allowed = append(allowed, next.Active); answers < 2 || slices.ContainsFunc(old.Set, o.m.Live) || len(next.Set) != len(old.Set) {
			return "a recovery without cause, or one that changes the set"
		}
	}
	nodes := slices.Clone(next.Pending)
	for _, m := range next.Set {
		if nodes = append(nodes, m.Node); !slices.Contains(allowed, m) {
			return "a member that nobody proposed"
		}
	}
	switch slices.Sort(nodes); {
	case len(slices.Compact(nodes)) != len(next.Set)+len(next.Pending):
		return "a node with two roles"
	case !slices.Contains(next.Set, next.Active) || !o.m.Live(next.Active):
		return "an active that is not a live member"
	case len(next.Set) < o.m.MinCopies:
		return "too few members"
	case next.Cause == partmap.HandOver && proposal.Successor != next.Active:
		return "a handover with no hand-back"
	}
	return ""
}
