package queue

import (
	"bytes"
	"sync/atomic"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/moving"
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

// Post is the mail of one command.
type Post struct {
	verb    once.Verb     // of its letters
	left    int           // letters that are unanswered
	outcome []byte        // the first error, or else the last reply
	counts  pubsub.Counts // of a transaction's messages
	done    func(outcome []byte)
	fence   FenceFor // of a parcel

	// These are for a PUBLISH: its only letter, and its client's request for as long as that waits.
	letter, Publish *Request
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

// Jammed reports whether no more should be added.
func (l *letters) Jammed(h host.Host) bool {
	at := host.Instant(l.jamsAt.Load())
	return at != 0 && at < h.Now()
}

// Post sends mail home, and calls done once all of it is answered. Mail is owed if its transaction is saved, so
// that a home which is at a limit must take it all the same.
func (a *Account) Post(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	p := &Post{verb: once.Write, left: 1, done: done}
	if owed {
		p.verb = once.Post
	}
	a.post(p, mail, moving.Step{})
}

// Publish is Post for a client's PUBLISH. The client is told of its letter's number, as of a write's.
func (a *Account) Publish(r *Request, mail pubsub.Mail, done func(outcome []byte)) {
	r.Sending.Post = &Post{verb: once.Write, left: 1, done: done, Publish: r}
	a.post(r.Sending.Post, mail, r.Step)
}

func (a *Account) post(p *Post, mail pubsub.Mail, step moving.Step) {
	for m, args := range mail.All() {
		home := pubsub.Home(m.Sharded, m.Channel)
		q := a.QueueFor(home)
		if q.Letters.Jammed(a.Host) {
			p.left++
			p.take([]byte("-" + errtext.Unavailable + "\r\n"))
			continue
		}
		r := a.Pool.NewRequest(once.Write)
		r.Buf, r.Args = host.AppendLong(once.AppendNumber(r.Buf, 3), args), 4
		r.Kind, r.Step, p.letter = admit.KindOf(home, true), step, r
		q.Load(r, a.Turns.Weigh(r.Kind, len(r.Buf)))
		q.addLetter(r, p)
	}
	p.take(nil)
}

// PostParcel is post for a parcel of a partition's. None of it is ever given up, since a home that took a later stamp
// would refuse it from then on. A jam refuses new transactions instead.
func (a *Account) PostParcel(from record.PartitionID, parcel record.Parcel, fence FenceFor, done func(pubsub.Counts)) {
	p := &Post{verb: once.Stamped, left: 1, fence: fence}
	p.done = func(outcome []byte) {
		if outcome[0] == '-' {
			a.Config.Log.Error("a home refuses the message of a saved transaction", "partition", from, "error", string(outcome))
		}
		done(p.counts)
	}
	stamp := record.Stamp{From: from, Epoch: parcel.Epoch, Index: parcel.Index, Fence: parcel.Fence}
	for m := range parcel.Mail.All() {
		r := a.Pool.NewRequest(once.Write)
		w := resp.Writer{Buf: r.Buf}
		w.Bulk(stamp.Append(nil))
		r.Buf, r.Args = pubsub.Mail(once.AppendNumber(w.Buf, 3)).With(&m), 5
		a.QueueFor(pubsub.Home(m.Sharded, m.Channel)).addLetter(r, p)
		stamp.Message++
	}
	p.take(nil)
}

// FenceFor returns the fence for the stamp of a letter that is about to be sent for the first time, or false if it is to wait.
type FenceFor func(home record.PartitionID) (fence uint64, ok bool)

// postmark gives such a letter its fence, and reports whether it may go.
func (q *Queue) postmark(r *Request) bool {
	fence, ok := r.post.fence(record.PartitionID(q.Partition))
	if ok {
		bulk, _, _ := resp.CutElement(r.Buf)
		stamp, _ := record.ParseStamp(bulk.Text)
		stamp.Fence = fence
		copy(bulk.Text, stamp.Append(nil))
	}
	return ok
}

func (q *Queue) addLetter(r *Request, p *Post) {
	r.post, r.Due = p, q.Account.Now.Add(q.Account.Nodes.Timeout)
	p.left++
	if q.Letters.bytes == 0 {
		q.Letters.due = r.Due
	}
	q.Letters.set(q.Letters.bytes+admit.RequestBytes+len(r.Buf), q.Letters.due)
	q.Add(r)
}

func (r *Request) stamped() bool { return r.post != nil && r.post.verb == once.Stamped }

// Refusable reports whether these are the letters of a PUBLISH. It accepts nil.
func (p *Post) Refusable() bool { return p != nil && p.verb == once.Write }

// Queue is that of such a one's letter.
func (p *Post) Queue() *Queue { return p.letter.Queue }

// due is when such a one times out.
func (p *Post) due() host.Instant {
	if r := p.Publish; r != nil {
		return r.Client.DueOf(r)
	}
	return p.letter.Due
}

// Refuse ends such a one, unless its letter has a number. It reports whether it has.
func (p *Post) Refuse(why string) bool {
	r, q := p.letter, p.letter.Queue
	if r.Number != 0 {
		return false
	}
	q.Withdraw(r)
	r.Due = q.Letters.due // since older ones may stay
	q.answerLetter(r, []byte("-"+why+"\r\n"))
	return true
}

func (p *Post) take(reply []byte) {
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
func (q *Queue) answerLetter(r *Request, reply []byte) {
	p := r.post
	if !p.Refusable() {
		for m := range r.mail().All() {
			p.counts = p.counts.With(m, reply)
		}
	}
	q.Letters.set(q.Letters.bytes-admit.RequestBytes-len(r.Buf), r.Due)
	q.Account.Pool.Recycle(r)
	p.take(reply)
}

// mail returns a letter's message, which is its last three arguments.
func (r *Request) mail() pubsub.Mail {
	rest := r.Buf
	for range r.Args - 3 {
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
		return []byte("-" + errtext.Unknown + "\r\n")
	case outcome == nil || (*outcome)[0] == '-':
		return []byte("-" + errUnposted + "\r\n")
	}
	return publications.Recount(reply, bytes.TrimPrefix(*outcome, []byte(allPosted)))
}
