package gateway

import "example.com/baton/internal/front/once"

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

// endRunning lets other clients pass the script's, or one who sends such scripts in a row would keep them waiting for all.
func (q *queue) endRunning() {
	sender := q.running.sender
	q.running = running{}
	if q.nextNumber == q.floor && !q.opening { // no write has a number
		q.sendAhead(func(r *request) bool { return r.sender() != sender })
	}
}

// awaitsScript reports whether the head is such a script.
func (q *queue) awaitsScript() bool {
	return q.running.tag != 0 && q.head != nil && q.head.tag == q.running.tag
}

func (q *queue) noteRunning(a *once.Answer) {
	script := q.head
	if script == nil || script.tag != a.Tag {
		return
	}
	q.running = running{a.Tag, script.sender()}
	q.renewTimeout()
	first := max(q.floor, script.number+1) // of the numbers behind it
	if q.takeBack(script, a.Waiting(), first); q.nextNumber <= first && !q.opening {
		q.refuseTheLate(0) // or they could be sent with too little time left
	}
}

// renewTimeout starts that of the head's client afresh.
func (q *queue) renewTimeout() {
	due := q.account.now.Add(q.account.timeout)
	for r, c := q.head, q.head.client; r != nil && c != nil; r = r.after {
		if r.client == c {
			r.due = max(r.due, due)
		}
	}
	for r := q.head.next; r != nil; r = r.next {
		if r.queue == nil { // a message, or a command with parts, waits behind it too
			r.due = max(r.due, due)
		}
		if r.gather != nil {
			r.gather.firstDue = max(r.gather.firstDue, due)
		}
	}
	if c := q.head.client; c != nil {
		c.logWait()
	}
}

// takeBack makes the requests behind a script unsent, once all that are in flight are known to be handed back.
func (q *queue) takeBack(script *request, handedBack map[uint64]bool, first uint64) {
	void := q.recall.resent < first && !q.opening
	for r := script.after; r != nil; r = r.after {
		if r.tag != 0 && !handedBack[r.tag] {
			return
		}
		void = void && (r.number == 0 || r.tag != 0)
	}
	q.landFrom(script.after)
	switch q.unsent = script.after; {
	case q.nextNumber <= first:
	case void:
		q.takeNumbersBack(script.after, first)
	default:
		q.skip()
	}
}
