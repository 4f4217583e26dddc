package load

import "container/heap"

// queue holds the calls that wait for one node, and gives out the oldest first. If a call that is sent
// again joined the back, it would wait out the failure and then the backlog that the failure caused.
type queue struct {
	inOrder fifo
	older   byDue // calls that came after a younger one
}

func (q *queue) len() int { return q.inOrder.len() + len(q.older) }

func (q *queue) push(c call) {
	if all := q.inOrder.all(); len(all) > 0 && c.olderThan(&all[len(all)-1]) {
		heap.Push(&q.older, c)
	} else {
		q.inOrder.push(c)
	}
}

func (q *queue) olderIsNext() bool {
	return len(q.older) > 0 && (q.inOrder.len() == 0 || q.older[0].olderThan(&q.inOrder.all()[0]))
}

func (q *queue) oldest() call {
	if q.olderIsNext() {
		return q.older[0]
	}
	return q.inOrder.all()[0]
}

func (q *queue) pop() call {
	if q.olderIsNext() {
		return heap.Pop(&q.older).(call)
	}
	return q.inOrder.pop()
}

// olderThan takes a closed loop's call, which is not due until it is sent, for the youngest.
func (c *call) olderThan(other *call) bool {
	return c.due != 0 && (other.due == 0 || c.due < other.due)
}

// byDue is a heap.Interface.
type byDue []call

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due < h[j].due }
func (h byDue) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(c any)        { *h = append(*h, c.(call)) }

func (h *byDue) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// fifo is a queue whose memory is reused.
type fifo struct {
	calls []call
	head  int
}

func (q *fifo) len() int    { return len(q.calls) - q.head }
func (q *fifo) all() []call { return q.calls[q.head:] }

func (q *fifo) push(c call) {
	if len(q.calls) == cap(q.calls) && q.head >= q.len() {
		q.calls, q.head = q.calls[:copy(q.calls, q.all())], 0
	}
	q.calls = append(q.calls, c)
}

func (q *fifo) pop() call {
	q.head++
	return q.calls[q.head-1]
}
