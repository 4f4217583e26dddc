package report

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/storage/record"
)

// A gateway counts the cluster's keys itself, so that it needs no controller for that. In rounds,
// it asks the actives for each partition's count, and enters those in its ledger.

// Rounds are a second apart, or as far apart as lets a gateway ask 20 nodes a second, up to a limit.
const roundTimePerNode, longestRoundTime = 50 * time.Millisecond, 5 * time.Second

// CountScope says which of its copies a node is to count.
type CountScope string

// The scopes.
const (
	CountActives CountScope = "actives"
	CountMembers CountScope = "members" // the in-sync replicas too
)

// Count is the keys of one copy, at a point of its history.
type Count struct {
	_              struct{} `cbor:",toarray"`
	Partition      record.PartitionID
	Epoch          record.Epoch // in which the copy is the active; 0 for a replica
	Seq            record.Seq
	Keys, Expiring int64
}

// ledgers has one for all users without limits, and one for each other, since nodes count only what a user may see.
type ledgers struct {
	shared  Ledger
	limited sync.Map // of *ledger, by user
}

func (all *ledgers) of(a *link.Nodes) *Ledger {
	if !a.Limited() {
		return &all.shared
	}
	own, _ := all.limited.LoadOrStore(a.User, new(Ledger))
	return own.(*Ledger)
}

// sumFor is as in command.Info. The shared ledger stands in for a user's own until that has a sum.
func (all *ledgers) sumFor(user string, limited bool) (databases []admin.KeyCount, uncounted int) {
	candidates := []*Ledger{&all.shared}
	if own, found := all.limited.Load(user); found && limited {
		candidates = []*Ledger{own.(*Ledger), &all.shared}
	}
	for _, l := range candidates {
		if databases, uncounted, ok := l.Sum(); ok {
			return databases, uncounted
		}
	}
	return nil, 0
}

// askForCounts starts a round, if one is due.
func (r *Reporter) askForCounts(a *link.Nodes) {
	limits := a.Limits()
	if a.Actives == nil || len(limits.Prefixes()) > 0 {
		return
	}
	pause := min(max(time.Duration(len(a.Links))*roundTimePerNode, reportTime*9/10), longestRoundTime)
	scope, due := r.board.ledgers.of(a).StartRound(a.ClusterID, a.Settings, a.Now, pause, func(p int) bool {
		return a.Actives[p].Nowhere() || !limits.AllowsAllOf(a.Settings.DatabaseOf(record.PartitionID(p)))
	})
	if !due {
		return
	}
	if a.Idle() && slices.ContainsFunc(a.Links, func(l *link.Link) bool { return l.Partitions > 0 && !l.Up }) {
		r.counter = a
		a.Join()
	}
	question, _ := json.Marshal(Report{Count: scope}) // which holds one string
	for _, l := range a.Links {
		if l.Up && (l.Partitions > 0 || scope == CountMembers) {
			l.Command("BATON", "GATEWAY", string(question))
		}
	}
}

func (r *Reporter) hearCounts(l *link.Link, packed []byte) error {
	var counts []Count
	if err := cbor.Unmarshal(packed, &counts); err != nil {
		return err
	}
	a := l.Nodes
	for i, c := range counts {
		if int(c.Partition) < len(a.Actives) && a.Actives[c.Partition] != l {
			counts[i].Epoch = 0 // an active that is cut off may not know that it has been deposed
		}
	}
	r.board.ledgers.of(a).Enter(a.ClusterID, counts, a.Now)
	return nil
}
