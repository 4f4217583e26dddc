package queue

import (
	"unsafe"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/prefetch"
)

// A gateway computes little. Between two visits to a client or a request, the kernel and the other clients have pushed
// it out of the core's cache, so most of the gateway's own time would be waits for memory. Wherever it works through a
// list, it therefore asks for what the next items need (journal/gateway-speed.md).

const (
	// answersAtOnce is how many answers are read before the first is acted on.
	answersAtOnce = 16
	// WarmBytes is as much of a buffer as is asked for. The processor sees for itself that a longer copy goes on.
	WarmBytes = 512
)

// warmFor asks for what some answers will need. Each pass follows the pointers that the last has fetched.
func (a *Account) warmFor(answers []once.Answer) {
	var queues [answersAtOnce]*Queue
	for i := range answers {
		if p := int(answers[i].Tag % (1 << partitionBits)); p < len(a.Queues) {
			queues[i] = &a.Queues[p]
			queues[i].warm()
		}
	}
	var heads [answersAtOnce]*Request
	for i, q := range queues[:len(answers)] {
		if q != nil {
			heads[i] = q.Head
			q.Head.warm()
		}
	}
	for i, r := range heads[:len(answers)] {
		if r != nil {
			r.After.warm()
			r.Next.warm()
			prefetch.Start(r.Buf, min(len(answers[i].Bytes), WarmBytes)).Write()
			if r.Client != nil {
				r.Client.WarmForAnswer()
			}
		}
	}
}

func (q *Queue) warm() {
	prefetch.Write(q, int(unsafe.Offsetof(q.recall)+unsafe.Offsetof(q.recall.void)))
}

// warm accepts nil.
func (r *Request) warm() {
	if r != nil {
		prefetch.Write(r, int(unsafe.Sizeof(r.core)))
	}
}

// WarmNext is for a request whose turn to be released is next. It accepts nil.
func (r *Request) WarmNext() {
	if r != nil && r.Done {
		prefetch.Start(r.Buf, min(len(r.Buf), WarmBytes)).Write()
		r.Next.warm()
	}
}

// WarmForSlot asks for what starting a command will need, and returns its queue. It accepts nil, and -1.
func (a *Account) WarmForSlot(slot int) (q *Queue) {
	if a != nil && a.Queues != nil && slot >= 0 {
		q = &a.Queues[a.Nodes.Settings.PartitionOf(slot)]
		q.warm()
		prefetch.Write(&a.Turns.ReplySizes[admit.KindOf(slot, false)], 1)
	}
	return q
}
