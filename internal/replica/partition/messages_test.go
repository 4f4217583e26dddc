package partition_test

import (
	"testing"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

func (n *node) publish(id record.RequestID, number uint64) {
	n.numbered(partition.Numbered{User: "shop", ID: id, Number: number, Floor: 1}, func(txn *partition.Txn) string {
		txn.Publish(&record.Message{Channel: []byte("news"), Payload: []byte("hello")})
		return ":0\r\n"
	})
}

func TestAStreamOfMessagesSleepsThroughWrites(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	id := k.openID(a, b, c)
	s := a.open(partition.StreamRequest{Origin: partition.FromNow})
	next, asleep := s.stream.SkipToMessage(s.Next)
	want(t, "asleep", asleep, true)
	k.save(a, b, c)
	want(t, "wakeups after a write", len(s.ready.Take(nil)), 0)
	a.publish(id, 1)
	k.exchange(a, b, c)
	want(t, "wakeups after a message", len(s.ready.Take(nil)), 1)
	next, _ = s.stream.SkipToMessage(next)
	e, _, _ := s.stream.Read(next, 1<<20)
	first, _ := e.Run.Cut()
	want(t, "the first record read", first.Kind(), record.KindMessage)
	want(t, "its payload", string(first.Message().Payload), "hello")
}

func TestAListenerLosesItsPlaceOnlyIfWhatItWantsIsTrimmed(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	id := k.openID(a, b, c)
	s := a.open(partition.StreamRequest{Origin: partition.FromNow})
	before := s.stream.Resume(0, 0, true)
	a.publish(id, 1)
	k.exchange(a, b, c)
	after := s.stream.Resume(0, 0, true)
	k.save(a, b, c)
	a.trim()
	want(t, "lost from before the message", s.stream.Resume(before.Branch, before.Next, true).Lost, true)
	want(t, "lost from after it, with key events", s.stream.Resume(after.Branch, after.Next, false).Lost, true)
	o := s.stream.Resume(after.Branch, after.Next, true)
	want(t, "from after it, without", o, partition.Outlook{Branch: after.Branch, Saved: o.Saved, Next: o.Saved + 1})
	want(t, "lost from another cluster's branch", s.stream.Resume(after.Branch+1, o.Next, true).Lost, true)
}
