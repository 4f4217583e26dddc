package partition_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// mail sends a numbered write that publishes for another partition.
func (n *node) mail(id record.RequestID, number uint64, payload string) *sending {
	return n.numbered(partition.Numbered{User: "shop", ID: id, Number: number, Floor: 1}, func(txn *partition.Txn) string {
		txn.Mail(&record.Message{Channel: []byte("news"), Payload: []byte(payload)})
		return "+OK\r\n"
	})
}

// wantMail takes the mail that the node is offered, and compares its payloads.
func (n *node) wantMail(payloads string) {
	n.cluster.Helper()
	var got []string
	for _, c := range n.keeper.Env.Mail.Take(nil) {
		for _, p := range c.TakeMail() {
			for m := range p.Mail.All() {
				got = append(got, string(m.Payload))
			}
		}
	}
	want(n.cluster, n.name+"'s mail", strings.Join(got, " "), payloads)
}

func (s *sending) receipt() partition.Receipt {
	s.cluster.Helper()
	r, ok := s.gate.Receipt()
	want(s.cluster, "it has a receipt", ok, true)
	return r
}

func (n *node) settled(r partition.Receipt, w *bell) bool {
	settled, v := n.AwaitMail(r, w, n.request(new(bell)))
	return settled && v.Outcome == partition.Go
}

// takes reports whether a message with the stamp of that epoch and record is logged.
func (n *node) takes(id record.RequestID, number uint64, e record.Epoch, i record.Index) bool {
	return n.takesStamp(id, number, record.Stamp{From: 9, Epoch: e, Index: i})
}

func (n *node) takesStamp(id record.RequestID, number uint64, s record.Stamp) bool {
	before, payload := n.LoggedBytes(), make([]byte, 1000)
	n.numbered(partition.Numbered{User: "shop", ID: id, Number: number, Floor: 1}, func(txn *partition.Txn) string {
		txn.Stamp(&s)
		txn.Publish(&record.Message{Channel: []byte("news"), Payload: payload})
		return "+OK\r\n"
	}).want(partition.Runs, "+OK\r\n")
	return n.LoggedBytes() > before+len(payload)
}

func TestMailIsOfferedOnceItIsSavedAndUntilItIsListedAsPosted(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	id, waiter := k.openID(a, b, c), new(bell)
	first, second := a.mail(id, 1, "first").receipt(), a.mail(id, 2, "second").receipt()
	want(t, "parcels before they are saved", len(a.TakeMail()), 0)
	k.settle(a, b, c)
	a.wantMail("first second")
	b.wantMail("")
	want(t, "settled before it is posted", a.settled(first, waiter), false)
	a.Posted(first)
	want(t, "wakeups", waiter.rung, 1)
	want(t, "settled afterwards", a.settled(first, waiter), true)
	k.settle(a, b, c)
	a.wantMail("")
	a.Posted(second) // which the others never hear
	k.epoch(partmap.Failover, set(b, c))
	k.settle(b, c)
	b.wantMail("second")
}

func TestTheMailOfALostRecordIsSettledAndNeverOffered(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	lost, waiter := a.mail(k.openID(a, b, c), 1, "lost").receipt(), new(bell)
	want(t, "settled while it may be saved", a.settled(lost, waiter), false)
	for _, members := range [][]*node{set(b, a, c), set(a, b, c)} {
		k.epoch(partmap.Failover, members)
		b.learn()
		want(t, "settled before the epoch opens", b.settled(lost, new(bell)), false)
		k.settle(a, b, c)
	}
	want(t, "wakeups", waiter.rung, 1)
	want(t, "settled", a.settled(lost, waiter), true)
	a.wantMail("")
}

func TestMailAndStampsGoThroughTrimsRefillsAndRestarts(t *testing.T) {
	k, a, b, c, _ := start(t, 2)
	id, long := k.openID(a, b), strings.Repeat("x", 300<<10)
	sent := a.mail(id, 1, long).receipt()
	want(t, "a new stamp", a.takes(id, 2, 1, 5), true)
	k.settle(a, b)
	a.trim()
	a.mail(id, 3, "later")
	k.epoch(partmap.Fill, set(a, b), c)
	k.settle(a, b, c)
	want(t, "it was refilled", c.refill, true)
	k.epoch(partmap.Grow, set(a, b, c))
	k.settle(a, b, c)
	a.restart(simhost.Image{})
	b.restart()
	c.restart()
	k.epoch(partmap.Recovery, set(c, b))
	k.settle(b, c)
	c.wantMail(long + " later")
	want(t, "the record that a repeat waits for", c.mail(id, 1, "").receipt().Index, sent.Index)
	want(t, "the same stamp", c.takes(id, 4, 1, 5), false)
	want(t, "an earlier one", c.takes(id, 5, 1, 4), false)
	want(t, "an earlier index of a later epoch", c.takes(id, 6, 2, 1), true)

	held := b.keeper.Env.DataBytes()
	want(t, "the snapshot has a value that is gone", c.SnapshotNeed().ReplyMs != 0, false)
	c.Posted(sent)
	k.settle(b, c)
	want(t, "a replica frees what is posted", held-b.keeper.Env.DataBytes() >= int64(len(long)), true)
	want(t, "the snapshot then has a value that is gone", c.SnapshotNeed().ReplyMs != 0, true)
}

func TestStampsAreCutWithTheLog(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	id := k.openID(a, b, c)
	a.takes(id, 1, 1, 5)
	k.settle(a, b, c)
	a.takes(id, 2, 1, 6)
	for _, members := range [][]*node{set(b, a, c), set(a, b, c)} {
		k.epoch(partmap.Failover, members)
		b.learn()
		k.settle(a, b, c)
	}
	want(t, "the stamp of a saved message", a.takes(id, 2, 1, 5), false)
	want(t, "that of a lost one", a.takes(id, 3, 1, 6), true)
}

// A deposed active may have given it a later fence than its successor, whose client has by now been told that it is posted.
func TestMailThatARecoveredHomeHasDroppedStaysDropped(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	id, m := k.openID(a, b), *k.current
	m.ForcedFences = []uint64{1}
	a.HearMap(&m)
	want(t, "mail from before the fence", a.takes(id, 1, 1, 5), false)
	a.HearMap(k.current) // in which the stamp's fence is late enough
	want(t, "the same again", a.takes(id, 2, 1, 5), false)
	want(t, "the next", a.takes(id, 3, 1, 6), true)
}
