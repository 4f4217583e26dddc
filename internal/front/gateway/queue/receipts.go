package queue

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A partition answers a transaction as soon as that is saved, with a receipt for its mail. To wait for the posting in
// the queue would hold up other clients, for as long as any home is out. So an inquiry is sent, which is a read. The
// node answers it at once, and calls it when the mail is settled. Like a pop's wait, it is simply sent again whenever
// its partition moves, its link breaks or the node dismisses it.

// inquiry is the wait for a receipt's mail.
type inquiry struct {
	queue   *Queue
	receipt []byte
	counted pubsub.Publications  // whose counts are wanted
	settled func(outcome []byte) // nil once it has been called

	queued bool // its request is unanswered
	// tag is that of the request's last sending, or 0 if no call can come of it. link is the one that it went by.
	tag  uint64
	link *link.Link
}

// Inquire calls settled once a receipt's mail is posted, or is known to have been lost with its transaction.
func (q *Queue) Inquire(receipt []byte, counted pubsub.Publications, settled func(outcome []byte)) {
	(&inquiry{queue: q, receipt: bytes.Clone(receipt), counted: counted, settled: settled}).renew()
}

// renew sends the inquiry again, unless an answer or a call is still to come.
func (n *inquiry) renew() {
	if n.queued || n.tag != 0 || n.settled == nil {
		return
	}
	q := n.queue
	r := q.Account.Pool.NewRequest(once.Posted)
	w := resp.Writer{Buf: r.Buf}
	w.Bulk(n.receipt)
	r.Buf, r.Args, r.Due, r.inquiry = w.Buf, 1, q.Account.Now, n
	n.queued = true
	q.insert(r, nil)
	q.wakeBy(q.Account.Now) // not sent at once, since the queue may be on its way to another link
}

func (n *inquiry) sent(tag uint64) {
	q := n.queue
	n.forgetSending()
	if q.inquiries == nil {
		q.inquiries = map[uint64]*inquiry{}
	}
	n.tag, n.link, q.inquiries[tag] = tag, q.Link, n
	n.link.Waiters++
}

func (n *inquiry) forgetSending() {
	if n.tag != 0 {
		delete(n.queue.inquiries, n.tag)
		n.link.Waiters--
		n.tag = 0
	}
}

func (n *inquiry) answered() {
	n.queued = false
	n.renew()
}

// hear takes the node's call or dismissal.
func (n *inquiry) hear(news once.Status, counts pubsub.Counts) {
	n.forgetSending()
	if settled := n.settled; settled != nil && news == once.Called {
		n.settled = nil
		if len(counts) == 0 && len(n.counted) > 0 {
			n.askHomes(settled)
		} else {
			settled(posted(counts))
		}
	}
	n.renew()
}

// askHomes is for mail that an earlier active has posted. The transaction and its messages are saved, so a home that is
// out now must not put them in doubt: it is given only a short time.
func (n *inquiry) askHomes(settled func(outcome []byte)) {
	const patience = 200 * time.Millisecond
	a, topics := n.queue.Account, slices.Compact(slices.SortedFunc(maps.Values(n.counted), pubsub.Topic.Compare))
	var counts pubsub.Counts
	left, ended := len(topics), false
	end := a.NewTask(func() {
		if !ended {
			ended = true
			settled(posted(counts))
		}
	})
	end.RunBy(a.Now.Add(patience))
	for _, t := range topics {
		m, name := record.Message{Sharded: t.Kind == pubsub.Shard, Channel: []byte(t.Name)}, "PUBLISH"
		if m.Sharded {
			name = "SPUBLISH"
		}
		r := a.Pool.NewRequest(once.Read)
		r.AddCommand([][]byte{[]byte(once.Counted), []byte(strconv.Itoa(n.queue.Partition)), n.receipt, []byte(name), m.Channel})
		r.Due, r.counted = a.Now, func(reply []byte) {
			if counts, left = counts.With(m, reply), left-1; left == 0 {
				end.Post()
			}
		}
		home := a.QueueFor(pubsub.Home(m.Sharded, m.Channel))
		home.insert(r, nil)
		home.wakeBy(a.Now)
	}
}

// dismissInquiries is for when the node can call them no more.
func (q *Queue) dismissInquiries() {
	for _, tag := range slices.Sorted(maps.Keys(q.inquiries)) {
		q.inquiries[tag].hear(once.Dismissed, nil)
	}
}
