package queue

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// The queue's part of the short way (client/plain.go).

// isCalm reports that no request is being taken back, skipped or held for a script.
func (q *Queue) isCalm() bool { return !q.skipping && q.recall.last == 0 && q.running.tag == 0 }

// sendPlain is send for a plain request that has just been added. After a false, send must be called.
func (q *Queue) sendPlain(r *Request) (sent bool) {
	if q.unsent != r || !q.isCalm() || !q.hasRoom() || !q.Link.TakesRequests() {
		return false
	}
	switch {
	case r.Verb == once.Write && !q.number(r):
		return false
	case q.WantsTwin(r) && q.mayShare(r.Before, r):
		return false
	}
	q.noteSending(r, q.nextTag())
	var h once.Header
	q.fillHeader(&h, r)
	l := q.Link
	l.Out.Buf = append(h.Append(l.Out.Buf, r.Args), r.Buf...)
	l.Touch()
	return true
}

// takePlain is take for the reply to a plain head. It changes nothing if it reports false.
func (q *Queue) takePlain(a *once.Answer) (taken bool) {
	r := q.Head
	if r == nil || r.Tag == 0 || r.Tag != a.Tag || !r.Plain || a.Status != once.Done || !q.isCalm() || r.Verb == once.Write && r.Number == 0 {
		return false
	}
	for ; r != nil && r.Tag == a.Tag; r = q.Head { // with the reads that share it
		q.finish(r, a)
	}
	if q.unsent != nil {
		q.send(host.Never)
	}
	return true
}
