package hub

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A listener names its own place, and the past is only for users who may follow changes. So any other may go back no
// further than the earliest place that this node has given it.
//
// It may also have been given one by a former active, or by an earlier run of this node. From format level 5 it shows a
// pass for that, which any node can check. At level 4 a gateway may know nothing of passes, so such places are taken on
// trust, but only from a user who was listening here by the time that a gateway could have come over.
// That outlasts the finish of an upgrade by as long again, since no listener can have a pass from before.

// comeOverTime is how long after a role change that is.
const comeOverTime = time.Minute

// MapChanged is given each of the node's maps, in order.
func (h *Hub) MapChanged(m *partmap.Map) {
	if m.Level() < format.Level5 {
		h.trustEnds.Store(int64(host.Never))
	} else {
		h.trustEnds.CompareAndSwap(int64(host.Never), int64(h.host.Now().Add(comeOverTime)))
	}
}

// Notary signs one user's passes.
type Notary struct {
	key  [8]byte
	user string
}

// NotaryOf returns nil below format level 5, and for a nil map. The key is the seed of the stores' hash, which all nodes
// have for good and tell no client. A cluster's secret may be missing or replaced, and a pass would let it be guessed at.
func NotaryOf(m *partmap.Map, user string) *Notary {
	if m.Level() < format.Level5 {
		return nil
	}
	n := &Notary{user: user}
	binary.LittleEndian.PutUint64(n.key[:], m.Seed)
	return n
}

// sign returns a number that is positive in RESP.
func (n *Notary) sign(p record.PartitionID, from record.Index) uint64 {
	mac := hmac.New(sha256.New, n.key[:])
	fmt.Fprintf(mac, "pass %d %d %s", p, from, n.user)
	return binary.LittleEndian.Uint64(mac.Sum(nil))>>1 | 1
}

// TellUnused takes a LISTEN.UNUSED. A subscriber of a database that has never been used is owed all of its log.
func (l *Listener) TellUnused(m *partmap.Map, p record.PartitionID, n *Notary) {
	if n != nil && m.Partitions <= int(p) && int(p) < len(m.Entries) && m.Entries[p].Epoch == 0 {
		notice := pubsub.Notice{Word: pubsub.Unused, Partition: int(p), Place: pubsub.Place{Record: 1}, Signature: n.sign(p, 1)}
		l.Mailbox.Put(notice.Push())
	}
}

// account is what a hub knows of one user.
type account struct {
	firstHeard host.Instant
	earliest   map[record.PartitionID]record.Index // it belongs to the hub's thread
}

func (h *Hub) accountOf(user string) *account {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.accounts[user] == nil {
		h.accounts[user] = &account{firstHeard: h.host.Now(), earliest: map[record.PartitionID]record.Index{}}
	}
	return h.accounts[user]
}

// checkPlace returns the outlook of a new ear that is behind, whose user may not follow changes.
func (e *ear) checkPlace(o partition.Outlook, q *Hearing) partition.Outlook {
	a := e.listener.account
	if earliest, given := a.earliest[e.tap.Partition()]; given && earliest <= o.Next {
		return o
	}
	if q.Notary != nil && q.Pass.From <= o.Next && q.Pass.Signature == q.Notary.sign(q.Partition, q.Pass.From) {
		return o
	}
	if h := e.tap.hub; h.host.Now() >= host.Instant(h.trustEnds.Load()) {
		o.Lost = true
		return o
	}
	began, succeeds, serves := e.tap.Tenure()
	if !serves {
		return partition.Outlook{Later: true}
	}
	// A listener that subscribed while a database was unused begins at the start of its log.
	trusted := (succeeds || e.tap.database != 0) && a.firstHeard < began.Add(comeOverTime)
	o.Lost = o.Lost || !trusted
	return o
}

func (e *ear) notePlace() {
	a, p := e.listener.account, e.tap.Partition()
	if earliest, given := a.earliest[p]; !given || e.place.Record < earliest {
		a.earliest[p] = e.place.Record
	}
}
