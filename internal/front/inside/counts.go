package inside

import (
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// recentCounts keeps the homes' replies to the last parcels that the node has posted. A gateway asks for them a round
// trip after its transaction is saved, or again after a broken link, and the parcel may have left its outbox by then.
type recentCounts struct {
	mu           rank.Mutex[rank.Leaf]
	newer, older map[parcelName]pubsub.Counts
	newerBytes   int
}

type parcelName struct {
	partition record.PartitionID
	partition.Receipt
}

func (r *recentCounts) keep(name parcelName, counts pubsub.Counts) {
	const generationBytes, entryBytes = 2 << 20, 64
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || r.newerBytes > generationBytes {
		r.newer, r.older, r.newerBytes = map[parcelName]pubsub.Counts{}, r.newer, 0
	}
	r.newer[name] = counts
	r.newerBytes += entryBytes + cap(counts)
}

// Counts implements exec.Env.Counts.
func (g *Gateways) Counts(p record.PartitionID, receipt partition.Receipt) []byte {
	r, name := &g.mailer.counts, parcelName{p, receipt}
	r.mu.Lock()
	defer r.mu.Unlock()
	if counts, ok := r.newer[name]; ok {
		return counts
	}
	return r.older[name]
}
