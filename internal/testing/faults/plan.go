package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Kind is a kind of fault, or of operation.
type Kind string

// The kinds.
const (
	Kill      Kind = "kill"
	Terminate Kind = "terminate" // SIGTERM
	Freeze    Kind = "freeze"
	Isolate   Kind = "isolate" // a node from all others: both ways, or only what it sends, or only what it gets
	Cut       Kind = "cut"     // two nodes from each other: both ways, or one
	Split     Kind = "split"   // the cluster in two
	Move      Kind = "move"
	Drain     Kind = "drain"
	Rebalance Kind = "rebalance"
	KillAll   Kind = "kill-all"
	Wipe      Kind = "wipe"
	OldDisk   Kind = "old-disk"
	Corrupt   Kind = "corrupt"
	StallDisk Kind = "stall-disk"
	SlowEpoch Kind = "slow-epoch" // a node is drained while all syncs are slow
)

// PlantedKinds lists those that need a program with planted faults.
func PlantedKinds() []Kind { return []Kind{StallDisk, SlowEpoch} }

// Kinds lists them all.
func Kinds() []Kind { return append(outsideKinds(), PlantedKinds()...) }

// outsideKinds lists those that can be done to any program.
func outsideKinds() []Kind {
	return []Kind{Kill, Terminate, Freeze, Isolate, Cut, Split, Move, Drain, Rebalance, KillAll, Wipe, OldDisk, Corrupt}
}

func (k Kind) spoilsDisk() bool { return k == Wipe || k == OldDisk || k == Corrupt }

// unknown stands for no node.
const unknown = -1

// fault is one planned fault.
type fault struct {
	kind  Kind
	nodes []int         // all of them, shuffled: it strikes the first, or the first few
	after time.Duration // from the start of its episode
	lasts time.Duration
	seed  uint64 // for its other choices
}

// planner draws episodes: one fault, or two that overlap. The same seed gives the
// same episodes, whatever the cluster does.
type planner struct {
	random *rand.Rand
	kinds  []Kind
	nodes  int
	deck   []Kind // dealt without repeats, so that a short run sees every kind
	// corrupted is a node whose disk may hold damage that nobody has read yet. A
	// healthy status does not clear it, so until it is wiped, no other disk is spoiled.
	corrupted int
}

func newPlanner(seed uint64, kinds []Kind, nodes int) (*planner, error) {
	for _, kind := range kinds {
		if all := Kinds(); !slices.Contains(all, kind) {
			return nil, fmt.Errorf("there is no fault %q: choose from %v", kind, all)
		}
	}
	if len(kinds) == 0 || nodes < 3 {
		return nil, fmt.Errorf("a run needs a kind of fault and at least 3 nodes, not %d kinds and %d nodes", len(kinds), nodes)
	}
	return &planner{random: rand.New(rand.NewPCG(seed, 0)), kinds: kinds, nodes: nodes, corrupted: unknown}, nil
}

func (p *planner) episode() []fault {
	if len(p.deck) == 0 {
		p.deck = slices.Clone(p.kinds)
		p.random.Shuffle(len(p.deck), func(i, j int) { p.deck[i], p.deck[j] = p.deck[j], p.deck[i] })
	}
	first := p.draw(p.deck[0])
	p.deck = p.deck[1:]
	if first.kind.spoilsDisk() && p.corrupted != unknown {
		first.lead(p.corrupted)
	}
	switch first.kind {
	case Corrupt:
		p.corrupted = first.nodes[0]
	case Wipe:
		p.corrupted = unknown
	}
	second := p.draw(p.kinds[p.random.IntN(len(p.kinds))])
	if first.kind == KillAll || second.kind == KillAll || second.kind.spoilsDisk() || p.random.IntN(5) < 3 {
		return []fault{first}
	}
	second.lead(first.nodes[1+p.random.IntN(p.nodes-1)]) // a process has one master at a time
	second.after = time.Duration(p.random.Int64N(int64(first.lasts)))
	return []fault{first, second}
}

// lengths straddle the lease, the failure timeout and P5's limit.
var lengths = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second, 7 * time.Second}

func (p *planner) draw(kind Kind) fault {
	most := lengths[p.random.IntN(len(lengths))]
	lasts := most/2 + time.Duration(p.random.Int64N(int64(most/2)))
	return fault{kind: kind, nodes: p.random.Perm(p.nodes), lasts: lasts, seed: p.random.Uint64()}
}

// lead makes a node the one that the fault strikes.
func (f *fault) lead(node int) {
	i := slices.Index(f.nodes, node)
	f.nodes[0], f.nodes[i] = f.nodes[i], f.nodes[0]
}
