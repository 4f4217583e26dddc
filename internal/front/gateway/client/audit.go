package client

import (
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/invariant"
)

// audit is a test build's recount of a worker's queues, windows and replies, between rounds.
type audit struct {
	queues  queue.Recount
	clients map[*client]bool // that have had a request since the last recount
}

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
func (u *audit) run(w *Worker) {
	if !invariant.Checked || !u.queues.Pace.Due() {
		return
	}
	u.queues.Begin()
	for c := range u.clients {
		u.checkReplies(c)
		if c.head == nil {
			delete(u.clients, c)
		}
	}
	for _, a := range w.accounts {
		u.queues.CheckAccount(a)
	}
	u.queues.End()
}

// checkReplies asserts what a client's limits, and the order of its commands, rest on.
func (u *audit) checkReplies(c *client) {
	invariant.Must(c.head == nil || !c.head.Done, "a reply is given as soon as its turn has come")
	c.checkGuess()
	var last *queue.Request
	var pending, reads, gathers, bytes int
	for r := c.head; r != nil; last, r = r, r.Next {
		u.queues.Pace.Step()
		bytes += admit.RequestBytes + len(r.Buf) + int(r.Refusals)*len(overloadedReply)
		if r.Queue == nil { // or its queue counts it
			u.queues.Weigh(r)
		}
		if r.Done {
			continue
		}
		pending++
		if r.Verb != once.Write {
			reads++
		}
		if r.Gather != nil {
			gathers++
			bytes += r.Gather.RecountBytes(&u.queues.Pace)
		}
	}
	invariant.Must(c.tail == last, "a client's tail is its last request")
	invariant.Equal("the number of a client's unanswered requests", c.pending, pending)
	invariant.Equal("the number of a client's unanswered reads", c.reads, reads)
	invariant.Equal("the number of a client's commands in parts", c.gathers, gathers)
	invariant.Equal("the size of a client's requests and replies", c.heldBytes, bytes)
}
