package gateway

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/cluster/admin"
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
	shared  ledger
	limited sync.Map // of *ledger, by user
}

func (a *account) ledger() *ledger {
	if !a.limited() {
		return &a.ledgers.shared
	}
	own, _ := a.ledgers.limited.LoadOrStore(a.user, new(ledger))
	return own.(*ledger)
}

// sumFor is as in command.Info. The shared ledger stands in for a user's own until that has a sum.
func (all *ledgers) sumFor(user string, limited bool) (databases []admin.KeyCount, uncounted int) {
	candidates := []*ledger{&all.shared}
	if own, found := all.limited.Load(user); found && limited {
		candidates = []*ledger{own.(*ledger), &all.shared}
	}
	for _, l := range candidates {
		if databases, uncounted, ok := l.sum(); ok {
			return databases, uncounted
		}
	}
	return nil, 0
}

// askForCounts starts a round, if one is due.
func (a *account) askForCounts() {
	limits := a.limits()
	if a.queues == nil || len(limits.Prefixes()) > 0 {
		return
	}
	pause := min(max(time.Duration(len(a.links))*roundTimePerNode, reportTime*9/10), longestRoundTime)
	scope, due := a.ledger().startRound(a.clusterID, a.settings, a.now, pause, func(p int) bool {
		return a.queues[p].unused() || !limits.AllowsAllOf(a.settings.DatabaseOf(record.PartitionID(p)))
	})
	if !due {
		return
	}
	if a.idle() && slices.ContainsFunc(a.links, func(l *link) bool { return l.partitions > 0 && !l.up }) {
		a.reporter.counter = a
		a.join()
	}
	question, _ := json.Marshal(Report{Count: scope}) // which holds one string
	for _, l := range a.links {
		if l.up && (l.partitions > 0 || scope == CountMembers) {
			l.command("BATON", "GATEWAY", string(question))
		}
	}
}

func (l *link) hearCounts(packed []byte) error {
	var counts []Count
	if err := cbor.Unmarshal(packed, &counts); err != nil {
		return err
	}
	a := l.account
	for i, c := range counts {
		if int(c.Partition) < len(a.queues) && a.queues[c.Partition].link != l {
			counts[i].Epoch = 0 // an active that is cut off may not know that it has been deposed
		}
	}
	a.ledger().enter(a.clusterID, counts, a.now)
	return nil
}
