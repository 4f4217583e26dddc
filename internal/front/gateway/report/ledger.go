package report

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/record"
)

// Ledger keeps each partition's newest count of keys, and their sums. So no partition is counted twice or goes back,
// and one that is down stays in the sum. It is safe for concurrent use.
type Ledger struct {
	mu        rank.Mutex[rank.Leaf]
	cluster   string
	settings  partmap.Settings
	entries   []entry // by partition
	sums      [partmap.Databases]admin.KeyCount
	uncounted int // partitions in use that have no count
	rounds    int
	roundAt   host.Instant
}

type entry struct {
	Count
	state entryState
	// freshUntil is when the count that an active last gave becomes stale.
	freshUntil host.Instant
}

type entryState uint8

const (
	entryUnused entryState = iota
	entryUncounted
	entryCounted
)

// yieldsTo reports whether c is the better count.
func (e *entry) yieldsTo(c Count, now host.Instant) bool {
	stale := now >= e.freshUntil
	if c.Epoch == 0 { // a replica stands in for a silent active
		return e.state != entryCounted || stale && c.Seq > e.Seq
	}
	// Only a recovery makes an active's position go back for long.
	return stale || c.Epoch > e.Epoch || c.Epoch == e.Epoch && c.Seq >= e.Seq
}

// StartRound says what to ask for, unless the last round was within the pause. It forgets what a restore or a recovery
// has taken away.
func (l *Ledger) StartRound(cluster string, settings partmap.Settings, now host.Instant, pause time.Duration, unused func(p int) bool) (scope CountScope, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cluster != cluster {
		l.cluster, l.settings, l.entries = cluster, settings, make([]entry, settings.AllPartitions())
		l.uncounted, l.rounds = 0, 0
		clear(l.sums[:])
	} else if now.Sub(l.roundAt) < pause {
		return "", false
	}
	l.rounds, l.roundAt, scope = l.rounds+1, now, CountActives
	for p, e := range l.entries {
		switch {
		case now < e.freshUntil:
		case unused(p):
			l.set(p, entry{})
		case e.state == entryUnused:
			l.set(p, entry{state: entryUncounted})
		default:
			scope = CountMembers
		}
	}
	return scope, true
}

// Enter keeps those of a node's counts that are better than what it has.
func (l *Ledger) Enter(cluster string, counts []Count, now host.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range counts {
		p := int(c.Partition)
		if cluster != l.cluster || p >= len(l.entries) || !l.entries[p].yieldsTo(c, now) {
			continue
		}
		e := entry{Count: c, state: entryCounted}
		if c.Epoch != 0 {
			e.freshUntil = now.Add(StaleTime)
		}
		l.set(p, e)
	}
}

func (l *Ledger) set(p int, e entry) {
	old, sum := l.entries[p], &l.sums[l.settings.DatabaseOf(record.PartitionID(p))]
	sum.Keys += e.Keys - old.Keys
	sum.Expiring += e.Expiring - old.Expiring
	if old.state == entryUncounted {
		l.uncounted--
	}
	if e.state == entryUncounted {
		l.uncounted++
	}
	l.entries[p] = e
}

// Sum returns each database's keys, and how many partitions those leave out. A new ledger gives no partial sum until
// actives and replicas have each had a round to answer.
func (l *Ledger) Sum() (databases []admin.KeyCount, uncounted int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.sums[:]), l.uncounted, l.rounds > 2 || l.rounds > 0 && l.uncounted == 0
}
