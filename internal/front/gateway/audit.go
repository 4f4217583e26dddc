package gateway

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/invariant"
)

// audit is a test build's recount of a worker's queues, windows and replies, between rounds.
type audit struct {
	pace    invariant.Pace
	clients map[*client]bool // that have had a request since the last recount
	windows map[*window]windowLoad
	flying  map[*link]int
}

type windowLoad struct{ weight, requests int }

// enrol has the next recounts include a client, for as long as it has requests.
func (u *audit) enrol(c *client) {
	if !invariant.Checked {
		return
	}
	if u.clients == nil {
		u.clients = map[*client]bool{}
	}
	u.clients[c] = true
}

// run panics if a count is wrong.
func (u *audit) run(w *worker) {
	if !invariant.Checked || !u.pace.Due() {
		return
	}
	u.windows, u.flying = map[*window]windowLoad{}, map[*link]int{}
	for c := range u.clients {
		u.checkReplies(c)
		if c.head == nil {
			delete(u.clients, c)
		}
	}
	for _, a := range w.accounts {
		u.checkAccount(a)
	}
	for win, load := range u.windows {
		invariant.Equal("a window's load", windowLoad{win.load, win.count}, load)
	}
	for l, flying := range u.flying {
		invariant.Equal("the number of a link's requests in flight", l.flying, flying)
	}
}

func (u *audit) checkAccount(a *account) {
	u.expect(&a.allCrossings)
	for _, pair := range a.heavyMail.pairs {
		for _, win := range pair.stage.path {
			u.expect(win)
		}
	}
	for _, l := range a.links {
		u.expect(&l.heavy)
		u.flying[l] += 0
	}
	for i := range a.queues {
		for q := range a.queues[i].withLanes {
			u.checkQueue(q)
		}
	}
}

// expect has a window checked, even if no request turns out to count against it.
func (u *audit) expect(win *window) {
	if win.load != 0 || win.count != 0 {
		u.add(win, windowLoad{})
	}
}

// weigh counts a request against its windows.
func (u *audit) weigh(r *request) {
	if r.window != nil {
		u.burden(r.window, r.weight)
	}
	if x := r.crossing; x != nil && x.weight > 0 {
		u.burden(&x.account.allCrossings, x.weight)
	}
}

func (u *audit) burden(win *window, weight int) {
	u.add(win, windowLoad{weight, 1})
	for _, sum := range win.stage.sums() {
		u.burden(sum, weight)
	}
}

func (u *audit) add(win *window, more windowLoad) {
	load := u.windows[win]
	u.windows[win] = windowLoad{load.weight + more.weight, load.requests + more.requests}
}

// checkQueue asserts what running each write once rests on: see the essay in queue.go.
func (u *audit) checkQueue(q *queue) {
	u.pace.Step()
	u.expect(&q.light)
	u.expect(&q.mailing)
	u.expect(&q.lanes.window)
	var last *request
	var reads, flying, flyingBytes int
	number, sent := q.floor, true
	for r := q.head; r != nil; last, r = r, r.after {
		u.pace.Step()
		u.weigh(r)
		invariant.Must(r.queue == q && r.before == last && !r.done, "a queue lists its own unanswered requests")
		sent = sent && r != q.unsent
		invariant.Must(sent == (r.tag != 0), "a queue's requests are in flight up to its first unsent one")
		if sent {
			invariant.Must(last == nil || last.tag <= r.tag, "a queue's requests are sent in order")
			flying++
			flyingBytes += len(r.buf)
		}
		if r.verb != once.Write {
			reads++
		}
		if r.number != 0 {
			invariant.Equal("a write's number", r.number, number)
			number++
		}
	}
	invariant.Must(q.tail == last && (q.unsent == nil || !sent), "a queue's tail and first unsent request are in it")
	invariant.Equal("a queue's next number", q.nextNumber, number)
	invariant.Equal("the number of a queue's reads", q.reads, reads)
	invariant.Equal("the number of a queue's requests in flight", q.flying, flying)
	invariant.Equal("the size of a queue's requests in flight", q.flyingBytes, flyingBytes)
	if flying > 0 {
		u.flying[q.link] += flying
	}
}

// checkReplies asserts what a client's limits, and the order of its commands, rest on.
func (u *audit) checkReplies(c *client) {
	invariant.Must(c.head == nil || !c.head.done, "a reply is given as soon as its turn has come")
	var last *request
	var pending, reads, gathers, bytes int
	for r := c.head; r != nil; last, r = r, r.next {
		u.pace.Step()
		bytes += requestBytes + len(r.buf) + int(r.refusals)*len(overloadedReply)
		if r.queue == nil { // or its queue counts it
			u.weigh(r)
		}
		if r.done {
			continue
		}
		pending++
		if r.verb != once.Write {
			reads++
		}
		if r.gather != nil {
			gathers++
			bytes += u.bytesOf(r.gather)
		}
	}
	invariant.Must(c.tail == last, "a client's tail is its last request")
	invariant.Equal("the number of a client's unanswered requests", c.pending, pending)
	invariant.Equal("the number of a client's unanswered reads", c.reads, reads)
	invariant.Equal("the number of a client's commands in parts", c.gathers, gathers)
	invariant.Equal("the size of a client's requests and replies", c.heldBytes, bytes)
}

func (u *audit) bytesOf(g *gather) int {
	bytes := g.bytes
	for _, p := range g.parts {
		u.pace.Step()
		if p.request != nil {
			bytes += requestBytes + len(p.buf)
		}
	}
	return bytes
}

// answerOrder is a test build's check that a link's node answers each partition's requests in order. A queue survives
// answers that are not, by sending everything again, so no client would show that fault. It has the last tags by partition.
type answerOrder map[int]uint64

func (o *answerOrder) check(q *queue, a *once.Answer) {
	if !invariant.Checked || a.Status != once.Done || q.isLane() || a.Tag>>partitionBits == 0 { // 0 is the serial of an unwatch
		return
	}
	if *o == nil {
		*o = answerOrder{}
	}
	invariant.Must(a.Tag > (*o)[q.partition], "a node answers a partition's requests in order")
	(*o)[q.partition] = a.Tag
}
