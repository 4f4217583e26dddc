package gateway

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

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

// askForCounts starts a round, if one is due.
func (a *account) askForCounts() {
	if a.queues == nil {
		return
	}
	pause := min(time.Duration(len(a.links))*roundTimePerNode, longestRoundTime)
	scope, due := a.ledger.startRound(a.clusterID, a.settings, a.now, pause, func(p int) bool { return a.queues[p].unused() })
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
	a.ledger.enter(a.clusterID, counts, a.now)
	return nil
}
