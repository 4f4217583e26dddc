package queue

import (
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// write gives the link a request, under the tag that it has just got.
func (q *Queue) write(r *Request) {
	l := q.Link
	var h once.Header
	switch q.fillHeader(&h, r); {
	case r.Args == 0, r.OnlyReads:
	case r.post != nil:
		h.Verb = r.post.verb
	case r.Verb == once.Watch && r.Watches[0].MayCross:
		h.Verb = once.WatchFrom
	case r.MayPublish:
		h.Verb = once.Mail
	}
	switch r.Verb {
	case once.Watch:
		r.Watches[0].sent(q, r.Tag)
	case once.Posted:
		r.inquiry.sent(r.Tag)
	case once.Wait:
		h.Waited = l.Nodes.Now.Sub(r.Pop.ArrivedAt())
	}
	switch {
	case (r.Verb == once.Write || r.Verb == once.Read) && q.IsLane():
		l.Out.Buf = appendAcross(l.Out.Buf, &h, r)
	case r.NoTouch && q.takesNoTouch(r):
		l.Out.Buf = once.AppendCommand(h.Append(l.Out.Buf, r.Args+2), [][]byte{[]byte(once.NoTouch)})
	default:
		l.Out.Buf = h.Append(l.Out.Buf, r.Args)
	}
	l.Out.Buf = host.AppendLong(l.Out.Buf, r.Buf)
	if r.Pop != nil {
		r.Pop.Sent(q, r)
	}
	l.Touch()
}

// takesNoTouch is asked at each sending, since the next active may be of another release. Only the databases above 0 note
// how their keys are used.
func (q *Queue) takesNoTouch(r *Request) bool {
	const roomBytes = 32
	return q.Link.KnowsNoTouch && q.Partition >= q.Account.Nodes.Settings.Partitions && (r.Verb == once.Read || r.Verb == once.Write) &&
		r.Args > 0 && r.Args+2 <= once.MaxArgs && len(r.Buf)+roomBytes <= once.MaxBytes
}

// fillHeader works in place: journal/struct-copies.md.
func (q *Queue) fillHeader(h *once.Header, r *Request) {
	h.Verb, h.Tag, h.Name, h.Partition, h.Proto = r.Verb, r.Tag, r.Tag, q.Partition, int(r.Proto)
	h.ID, h.Number, h.Floor = q.ID, r.Number, q.Floor
	if r.OnlyReads && r.Args > 0 {
		h.Verb = once.Peek
	}
}

// TakeAnswers implements link.Traffic.
func (a *Account) TakeAnswers(l *link.Link, input []byte) (length int, err error) {
	var batch [answersAtOnce]once.Answer
	answers := batch[:0]
	for len(answers) < len(batch) && length < len(input) {
		var n int
		if n, err = batch[len(answers)].Cut(input[length:]); n == 0 {
			break
		}
		answers, length = answers[:len(answers)+1], length+n
	}
	a.warmFor(answers)
	for i := range answers {
		answer := &answers[i]
		if q := a.queueOf(answer.Tag); q != nil && q.Link == l {
			if q.checkOrder(answer); q.takePlain(answer) {
				continue
			}
			if q.take(answer); answer.Status == once.Retry && string(answer.Bytes) != once.Busy && string(answer.Bytes) != once.Expiring && !answer.IsOnLoan() && q.recall.last == 0 {
				a.Nodes.DoubtMap()
			}
		}
	}
	return length, err
}
