package inside

import (
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// The homes' counts of a transaction's messages are kept in memory twice. The node that posted them has all, and tells
// them to the gateway when that asks, a round trip after the transaction is saved. If the partition has changed its active
// by then, the gateway asks each home what it counted.

// recent is a map of the last few megabytes that were put into it.
type recent[K comparable, V any] struct {
	mu           rank.Mutex[rank.Leaf]
	newer, older map[K]V
	newerBytes   int
}

func (r *recent[K, V]) keep(key K, value V, bytes int) {
	const generationBytes, entryBytes = 2 << 20, 64
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || r.newerBytes > generationBytes {
		r.newer, r.older, r.newerBytes = map[K]V{}, r.newer, 0
	}
	r.newer[key] = value
	r.newerBytes += entryBytes + bytes
}

func (r *recent[K, V]) find(key K) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	if value, ok := r.newer[key]; ok {
		return value
	}
	return r.older[key]
}

type parcelName struct {
	partition record.PartitionID
	partition.Receipt
}

// Counts implements exec.Env.Counts.
func (g *Gateways) Counts(p record.PartitionID, receipt partition.Receipt) []byte {
	return g.mailer.counts.find(parcelName{p, receipt})
}

// letterName has no epoch, since the receipt of a write that was sent again may have a later one than its parcel.
type letterName struct {
	from  record.PartitionID
	index record.Index
	topic pubsub.Topic
}

// homeReply is that to a parcel's last message on one channel.
type homeReply struct {
	stamp record.Stamp
	text  string
}

// KeepReply implements exec.HomeReplies.
func (g *Gateways) KeepReply(s *record.Stamp, m *record.Message, reply []byte) (first string) {
	const stampBytes = 32
	name := letterName{s.From, s.Index, pubsub.TopicOf(*m)}
	kept := g.replies.find(name)
	if s.After(kept.stamp) {
		kept = homeReply{*s, string(reply)}
		g.replies.keep(name, kept, stampBytes+len(m.Channel))
	}
	return kept.text
}

// KeptReply implements exec.HomeReplies.
func (g *Gateways) KeptReply(from record.PartitionID, index record.Index, m *record.Message) string {
	return g.replies.find(letterName{from, index, pubsub.TopicOf(*m)}).text
}
