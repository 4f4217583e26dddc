package queue

import (
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/invariant"
)

// Recount is a test build's check of a worker's queues and windows.
type Recount struct {
	Pace            invariant.Pace
	windows         map[*admit.Window]windowLoad
	flying, charged map[*link.Link]int
}

type windowLoad struct{ weight, requests int }

// Begin forgets the last one.
func (u *Recount) Begin() {
	u.windows, u.flying, u.charged = map[*admit.Window]windowLoad{}, map[*link.Link]int{}, map[*link.Link]int{}
}

// End panics unless the windows and links have what their requests add up to.
func (u *Recount) End() {
	for win, load := range u.windows {
		invariant.Equal("a window's load", windowLoad{win.Load, win.Count}, load)
	}
	for l, flying := range u.flying {
		invariant.Equal("the number of a link's requests in flight", l.Flying, flying)
		invariant.Equal("the load on a link's credit", l.Credit.Gate.Load, u.charged[l])
	}
}

// CheckAccount checks an account's queues, and adds up their loads.
func (u *Recount) CheckAccount(a *Account) {
	u.expect(&a.allCrossings)
	for _, pair := range a.heavyMail.Pairs {
		for _, win := range pair.Stage.Path {
			u.expect(win)
		}
	}
	for _, l := range a.Nodes.Links {
		u.expect(&l.Heavy)
		u.flying[l] += 0
	}
	for i := range a.Queues {
		for q := range a.Queues[i].withLanes {
			u.checkQueue(q)
		}
	}
}

// expect has a window checked, even if no request turns out to count against it.
func (u *Recount) expect(win *admit.Window) {
	if win.Load != 0 || win.Count != 0 {
		u.add(win, windowLoad{})
	}
}

// Weigh counts a request against its windows.
func (u *Recount) Weigh(r *Request) {
	if r.window != nil {
		u.burden(r.window, r.Weight)
	}
	if x := r.Crossing; x != nil && x.weight > 0 {
		u.burden(&x.Account.allCrossings, x.weight)
	}
}

func (u *Recount) burden(win *admit.Window, weight int) {
	u.add(win, windowLoad{weight, 1})
	for _, sum := range win.Stage.Sums() {
		u.burden(sum, weight)
	}
}

func (u *Recount) add(win *admit.Window, more windowLoad) {
	load := u.windows[win]
	u.windows[win] = windowLoad{load.weight + more.weight, load.requests + more.requests}
}

// checkQueue asserts what running each write once rests on: see the essay in queue.go.
func (u *Recount) checkQueue(q *Queue) {
	u.Pace.Step()
	u.expect(&q.light)
	u.expect(&q.mailing)
	u.expect(&q.lanes.window)
	u.charged[q.Link] += q.light.Load + q.mailing.Load
	var last *Request
	var reads, flying, flyingBytes int
	number, sent := q.Floor, true
	for r := q.Head; r != nil; last, r = r, r.After {
		u.Pace.Step()
		u.Weigh(r)
		invariant.Must(r.Queue == q && r.Before == last && !r.Done, "a queue lists its own unanswered requests")
		sent = sent && r != q.unsent
		invariant.Must(sent == (r.Tag != 0), "a queue's requests are in flight up to its first unsent one")
		if sent {
			invariant.Must(last == nil || last.Tag <= r.Tag, "a queue's requests are sent in order")
			flying++
			flyingBytes += len(r.Buf)
		}
		if r.Verb != once.Write {
			reads++
		}
		if r.Number != 0 {
			invariant.Equal("a write's number", r.Number, number)
			number++
		}
	}
	invariant.Must(q.Tail == last && (q.unsent == nil || !sent), "a queue's tail and first unsent request are in it")
	invariant.Equal("a queue's next number", q.nextNumber, number)
	invariant.Equal("the number of a queue's reads", q.Reads, reads)
	invariant.Equal("the number of a queue's requests in flight", q.flying, flying)
	invariant.Equal("the size of a queue's requests in flight", q.flyingBytes, flyingBytes)
	if flying > 0 {
		u.flying[q.Link] += flying
	}
}

// checkOrder is a test build's check that a link's node answers each partition's requests in order. A queue survives
// answers that are not, by sending everything again, so no client would show that fault.
func (q *Queue) checkOrder(a *once.Answer) {
	if !invariant.Checked || a.Status != once.Done || q.IsLane() || a.Tag>>partitionBits == 0 { // 0 is the serial of an unwatch
		return
	}
	l := q.Link
	if l.Answered == nil {
		l.Answered = map[int]uint64{}
	}
	invariant.Must(a.Tag > l.Answered[q.Partition], "a node answers a partition's requests in order")
	l.Answered[q.Partition] = a.Tag
}
