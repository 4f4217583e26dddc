package gateway

import (
	"bytes"
	"sync/atomic"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A message goes to its channel's home as a numbered write, called a letter. So it is logged once, whatever fails, and
// an account's letters to one home keep their order. A saved transaction's is never given up. That of a PUBLISH may be
// refused as any write is, while it has no number.
//
// A node's courier also posts the parcels in its partitions' outboxes. Their letters are stamped, since another node
// may be posting the same (partition/mail.go).

// allPosted starts the outcome of a transaction's mail that has reached its homes. Their counts follow.
const allPosted = "+OK\r\n"

func posted(counts pubsub.Counts) []byte { return append([]byte(allPosted), counts...) }

const (
	// maxStuckBytes is how many letters a queue keeps once the oldest has waited for a timeout. Nobody is charged for those.
	maxStuckBytes = 8 << 20
	errUnposted   = "UNKNOWN The command was saved, but its messages may or may not have been"
)

// post is the mail of one command.
type post struct {
	verb    once.Verb     // of its letters
	left    int           // letters that are unanswered
	outcome []byte        // the first error, or else the last reply
	counts  pubsub.Counts // of a transaction's messages
	done    func(outcome []byte)
	fence   FenceFor // of a parcel

	// These are for a PUBLISH: its only letter, and its client's request for as long as that waits.
	letter, publish *request
}

// letters is a queue's count of them.
type letters struct {
	bytes int
	due   host.Instant // when the oldest should have been answered, or a little earlier
	// jamsAt is due while they are over maxStuckBytes, and else 0. Any thread may read it.
	jamsAt atomic.Int64
}

func (l *letters) set(bytes int, due host.Instant) {
	l.bytes, l.due = bytes, due
	if bytes <= maxStuckBytes {
		due = 0
	}
	l.jamsAt.Store(int64(due))
}

// jammed reports whether no more should be added.
func (l *letters) jammed(h host.Host) bool {
	at := host.Instant(l.jamsAt.Load())
	return at != 0 && at < h.Now()
}

// post sends mail home, and calls done once all of it is answered. Mail is owed if its transaction is saved, so
// that a home which is at a limit must take it all the same.
func (a *account) post(mail pubsub.Mail, owed bool, done func(outcome []byte)) *post {
	p := &post{verb: once.Write, left: 1, done: done}
	if owed {
		p.verb = once.Post
	}
	for m, args := range mail.All() {
		home := pubsub.Home(m.Sharded, m.Channel)
		q := a.queueFor(home)
		if q.letters.jammed(a.host) {
			p.left++
			p.take([]byte("-" + errUnavailable + "\r\n"))
			continue
		}
		r := a.newRequest(once.Write)
		r.buf, r.args = host.AppendLong(once.AppendNumber(r.buf, 3), args), 4
		r.kind, p.letter = kindOf(home, true), r
		q.load(r, a.weigh(r.kind, len(r.buf)))
		q.addLetter(r, p)
	}
	p.take(nil)
	return p
}

// postParcel is post for a parcel of a partition's. None of it is ever given up, since a home that took a later stamp
// would refuse it from then on. A jam refuses new transactions instead.
func (a *account) postParcel(from record.PartitionID, parcel record.Parcel, fence FenceFor, done func(pubsub.Counts)) {
	p := &post{verb: once.Stamped, left: 1, fence: fence}
	p.done = func(outcome []byte) {
		if outcome[0] == '-' {
			a.cfg.Log.Error("a home refuses the message of a saved transaction", "partition", from, "error", string(outcome))
		}
		done(p.counts)
	}
	stamp := record.Stamp{From: from, Epoch: parcel.Epoch, Index: parcel.Index, Fence: parcel.Fence}
	for m := range parcel.Mail.All() {
		r := a.newRequest(once.Write)
		w := resp.Writer{Buf: r.buf}
		w.Bulk(stamp.Append(nil))
		r.buf, r.args = pubsub.Mail(once.AppendNumber(w.Buf, 3)).With(&m), 5
		a.queueFor(pubsub.Home(m.Sharded, m.Channel)).addLetter(r, p)
		stamp.Message++
	}
	p.take(nil)
}

// FenceFor returns the fence for the stamp of a letter that is about to be sent for the first time, or false if it is to wait.
type FenceFor func(home record.PartitionID) (fence uint64, ok bool)

// postmark gives such a letter its fence, and reports whether it may go.
func (q *queue) postmark(r *request) bool {
	fence, ok := r.post.fence(record.PartitionID(q.partition))
	if ok {
		bulk, _, _ := resp.CutElement(r.buf)
		stamp, _ := record.ParseStamp(bulk.Text)
		stamp.Fence = fence
		copy(bulk.Text, stamp.Append(nil))
	}
	return ok
}

func (q *queue) addLetter(r *request, p *post) {
	r.post, r.due = p, q.account.now.Add(q.account.timeout)
	p.left++
	if q.letters.bytes == 0 {
		q.letters.due = r.due
	}
	q.letters.set(q.letters.bytes+requestBytes+len(r.buf), q.letters.due)
	q.add(r)
}

func (r *request) stamped() bool { return r.post != nil && r.post.verb == once.Stamped }

// refusable reports whether these are the letters of a PUBLISH. It accepts nil.
func (p *post) refusable() bool { return p != nil && p.verb == once.Write }

// due is when such a one times out.
func (p *post) due() host.Instant {
	if r := p.publish; r != nil {
		return r.client.dueOf(r)
	}
	return p.letter.due
}

// refuse ends such a one, unless its letter has a number. It reports whether it has.
func (p *post) refuse(why string) bool {
	r, q := p.letter, p.letter.queue
	if r.number != 0 {
		return false
	}
	q.withdraw(r)
	r.due = q.letters.due // since older ones may stay
	q.answerLetter(r, []byte("-"+why+"\r\n"))
	return true
}

func (p *post) take(reply []byte) {
	if reply != nil && (p.outcome == nil || p.outcome[0] != '-') {
		p.outcome = append(p.outcome[:0], reply...)
	}
	if p.left--; p.left > 0 {
		return
	}
	if p.counts != nil && p.outcome[0] != '-' {
		p.outcome = posted(p.counts)
	}
	p.done(p.outcome)
}

// answerLetter ends one that has left the queue.
func (q *queue) answerLetter(r *request, reply []byte) {
	p := r.post
	if !p.refusable() {
		for m := range r.mail().All() {
			p.counts = p.counts.With(m, reply)
		}
	}
	q.letters.set(q.letters.bytes-requestBytes-len(r.buf), r.due)
	q.account.recycle(r)
	p.take(reply)
}

// mail returns a letter's message, which is its last three arguments.
func (r *request) mail() pubsub.Mail {
	rest := r.buf
	for range r.args - 3 {
		_, rest, _ = resp.CutElement(rest)
	}
	return rest
}

// ReplyAfter returns what a client is told when its command's mail has had an outcome, which is nil if it is not known.
// reply is the command's own, or nil for a PUBLISH.
func ReplyAfter(reply []byte, publications pubsub.Publications, outcome *[]byte) []byte {
	switch {
	case reply == nil && outcome != nil:
		return *outcome
	case reply == nil:
		return []byte("-" + errUnknown + "\r\n")
	case outcome == nil || (*outcome)[0] == '-':
		return []byte("-" + errUnposted + "\r\n")
	}
	return publications.Recount(reply, bytes.TrimPrefix(*outcome, []byte(allPosted)))
}
