package queue

import (
	"bytes"

	"example.com/baton/internal/front/once"
)

// How identical reads share one request.
//
// A read may take the reply to a twin whose bytes have yet to leave the gateway. The node then runs that twin between
// the read's start and its end, which is all that linearizability asks. A link is written once a round, so sharing
// delays nothing, and the busier the gateway or the node, the more reads meet.
//
// The read stands right behind its twin in the queue, under the same tag, and one answer ends them both. In all else it
// is a request like any other: it can time out, be handed back or be sent again by itself.
//
// To get there it may pass other clients' requests, but none of its own client's.

const (
	// maxTwins is how many different reads of a partition can be shared at once.
	maxTwins = 4
	// A shared reply takes no room on the link, but still has to be copied. So it weighs a fraction of its size.
	sharedFraction = 16
)

// twins has a queue's latest reads. They may since have been answered and used again, so each is checked when it is needed.
type twins struct {
	reads [maxTwins]*Request
	next  uint8
}

// hasLeft reports whether the bytes of a sending may have been written to the link's socket.
func (q *Queue) hasLeft(r *Request) bool { return r.sentIn != q.Link.Writes }

// WantsTwin reports whether a request is a read that may have to wait.
func (q *Queue) WantsTwin(r *Request) bool {
	return r.Verb == once.Read && r.window != nil && r.window.Load >= q.Account.Config.ShareAbove
}

// mayShare reports whether r, if it stood right behind twin, could take its answer.
func (q *Queue) mayShare(twin, r *Request) bool {
	return twin != nil && twin.Tag != 0 && !q.hasLeft(twin) && twin.Verb == once.Read && twin.Proto == r.Proto &&
		twin.NoTouch == r.NoTouch && bytes.Equal(twin.Buf, r.Buf) && r.Spec != nil && r.Spec.Repeatable() && r.Pop == nil
}

// share gives a request the tag of the twin before it.
func (q *Queue) share(r *Request) {
	q.noteSending(r, r.Before.Tag)
	r.shared = true
	q.Account.Counts.SharedReads.Add(1)
}

// AddRead is add for a client's read that wants a twin. last is that client's request before it, if any is unanswered.
func (q *Queue) AddRead(r, last *Request) {
	if q.sentIn == q.Link.Writes { // or it has no twin
		for i, twin := range q.twins.reads {
			if twin != nil && twin.Queue == q && q.mayShare(twin, r) && q.mayJoin(twin, r.Client, last) {
				q.insert(r, twin.After)
				q.share(r)
				q.twins.reads[i] = r
				return
			}
		}
	}
	t := &q.twins
	t.reads[t.next], t.next = r, (t.next+1)%maxTwins
	q.Add(r)
}

// mayJoin reports whether none of a client's requests is behind a twin.
func (q *Queue) mayJoin(twin *Request, c Client, last *Request) bool {
	switch {
	case twin.After == nil:
		return true
	case c.HasGivenUp(): // it has given up on a write, which may be anywhere
		return false
	case twin.After.Tag == twin.Tag:
		return false
	}
	return last == nil || !c.HasGathers() && last.Queue == q && last.Tag != 0 && last.Tag <= twin.Tag
}
