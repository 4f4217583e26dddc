package queue

import (
	"example.com/baton/internal/front/once"
)

// A script that makes many changes may outlast the timeout, and is then neither failed nor in an outage. Its node says so
// again and again, and each time its client's timeout starts afresh. Other clients keep theirs, since one that gave up
// first might send its write again. So that they are not left in doubt, the node promises that the sendings behind the
// script never run. As in a recall, those writes give their numbers up unless they have had another sending. Nothing more
// is sent until the script is answered.

// running is the last script that was said to be running, until it has been answered.
type running struct {
	tag    uint64
	sender any
}

// mostReruns is how often a long script starts again on a new active. Each run renews its timeout, and moves may not end.
const mostReruns = 2

// noteUndone is called when the partition moves. A script that has had its runs is sent once more without its commands.
// Its client so gets the reply of a run that was saved, or else a refusal.
func (q *Queue) noteUndone() {
	r := q.Head
	if r == nil || r.Client == nil || !r.ranLong || r.Number == 0 || len(r.Publications) > 0 { // an empty write gets no counts of messages
		return
	}
	r.ranLong = false
	r.undone++
	if r.undone > mostReruns {
		r.Client.NoteGrowth(-q.Disarm(r))
	}
}

// endRunning lets other clients pass the script's, or one who sends such scripts in a row would keep them waiting for all.
func (q *Queue) endRunning() {
	sender := q.running.sender
	q.running = running{}
	if q.nextNumber == q.Floor && !q.opening { // no write has a number
		q.sendAhead(func(r *Request) bool { return r.sender() != sender })
	}
}

// awaitsScript reports whether the head is such a script.
func (q *Queue) awaitsScript() bool {
	return q.running.tag != 0 && q.Head != nil && q.Head.Tag == q.running.tag
}

func (q *Queue) noteRunning(a *once.Answer) {
	script := q.Head
	if script == nil || script.Tag != a.Tag {
		return
	}
	q.running, script.ranLong = running{a.Tag, script.sender()}, true
	q.renewTimeout()
	first := max(q.Floor, script.Number+1) // of the numbers behind it
	if q.takeBack(script, a.Waiting(), first); q.nextNumber <= first && !q.opening {
		q.refuseTheLate(0) // or they could be sent with too little time left
	}
}

// renewTimeout starts that of the head's client afresh.
func (q *Queue) renewTimeout() {
	due := q.Account.Now.Add(q.Account.Nodes.Timeout)
	for r, c := q.Head, q.Head.Client; r != nil && c != nil; r = r.After {
		if r.Client == c {
			r.Due = max(r.Due, due)
		}
	}
	for r := q.Head.Next; r != nil; r = r.Next {
		if r.Queue == nil { // a message, or a command with parts, waits behind it too
			r.Due = max(r.Due, due)
		}
		if r.Gather != nil {
			r.Gather.Extend(due)
		}
	}
	if c := q.Head.Client; c != nil {
		c.NoteRenewal(q.Head)
	}
}

// takeBack makes the requests behind a script unsent, once all that are in flight are known to be handed back.
func (q *Queue) takeBack(script *Request, handedBack map[uint64]bool, first uint64) {
	void := q.recall.resent < first && !q.opening
	for r := script.After; r != nil; r = r.After {
		if r.Tag != 0 && !handedBack[r.Tag] {
			return
		}
		void = void && (r.Number == 0 || r.Tag != 0)
	}
	q.landFrom(script.After)
	switch q.unsent = script.After; {
	case q.nextNumber <= first:
	case void:
		q.takeNumbersBack(script.After, first)
	default:
		q.skip()
	}
}

// AtWork reports whether the queue's requests wait for an active that answers pings, and has not refused them.
func (q *Queue) AtWork() bool {
	return q.Head != nil && q.Link.Up && !q.Link.Pinged && q.pause == 0
}

// RenewTimeouts starts those of all its requests afresh.
func (q *Queue) RenewTimeouts() {
	for r := q.Head; r != nil; r = r.After {
		left := q.Account.Config.Timeout
		if r.Slow {
			left /= 2 // it stays overdue, or others could pass it for ever (endRecall)
		}
		if r.Due = max(r.Due, q.Account.Now.Add(left)); r.Client != nil {
			r.Client.NoteRenewal(r)
		}
	}
}
