package gateway

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/prefetch"
)

// A gateway computes little. Between two visits to a client or a request, the kernel and the other clients have pushed
// it out of the core's cache, so most of the gateway's own time would be waits for memory. Wherever it works through a
// list, it therefore asks for what the next items need (journal/gateway-speed.md).

const (
	// answersAtOnce is how many answers are read before the first is acted on.
	answersAtOnce = 16
	// warmBytes is as much of a buffer as is asked for. The processor sees for itself that a longer copy goes on.
	warmBytes = 512
)

// warmFor asks for what some answers will need. Each pass follows the pointers that the last has fetched.
func (a *account) warmFor(answers []once.Answer) {
	var queues [answersAtOnce]*queue
	for i := range answers {
		if p := int(answers[i].Tag % (1 << partitionBits)); p < len(a.queues) {
			queues[i] = &a.queues[p]
			queues[i].warm()
		}
	}
	var heads [answersAtOnce]*request
	for i, q := range queues[:len(answers)] {
		if q != nil {
			heads[i] = q.head
			prefetch.Of(q.head).Write()
		}
	}
	for i, r := range heads[:len(answers)] {
		if r != nil {
			prefetch.Of(r.after).Write()
			prefetch.Of(r.next).Write()
			prefetch.Start(r.buf, min(len(answers[i].Bytes), warmBytes)).Write()
			r.client.warmForAnswer()
		}
	}
}

func (q *queue) warm() { prefetch.Of(q).Write() }

// warmNext is for a request whose turn to be released is next. It accepts nil.
func (r *request) warmNext() {
	if r != nil && r.done {
		prefetch.Start(r.buf, min(len(r.buf), warmBytes)).Write()
		prefetch.Of(r.next).Write()
	}
}

// warmForSlot asks for what starting a command will need. It accepts nil, and -1.
func (a *account) warmForSlot(slot int) {
	if a != nil && a.queues != nil && slot >= 0 {
		a.queues[a.settings.PartitionOf(slot)].warm()
		prefetch.Of(&a.replySizes[kindOf(slot, false)]).Write()
	}
}

// warmForAnswer accepts nil.
func (c *client) warmForAnswer() {
	if c != nil {
		prefetch.Of(&c.out).Write()
		prefetch.Of(&c.replies).Write()
		prefetch.Of(&c.touched).Write()
		prefetch.Of(&c.trailing).Write()
	}
}

// warmAhead is called before the first of some clients is finished.
func warmAhead(clients []*client) {
	if len(clients) > 2 {
		prefetch.Of(clients[2]).Write()
	}
	if len(clients) > 1 {
		c := clients[1]
		prefetch.Of(c.Socket).Write()
		prefetch.Of(c.state).Write()
		prefetch.Of(c.task).Write()
		prefetch.Start(c.out.Buf, min(len(c.out.Buf), warmBytes)).Write()
	}
}
