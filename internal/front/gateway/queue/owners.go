package queue

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
)

// Client is the client of some requests, as their queues know it.
type Client interface {
	// Deliver takes a node's reply to a request that has left its queue, answer any reply, and fail an error's text.
	Deliver(r *Request, reply []byte)
	Answer(r *Request, reply []byte)
	Fail(r *Request, text string)
	// AwaitMail takes the reply to a write whose messages a partition has yet to post.
	AwaitMail(q *Queue, r *Request, receipt, reply []byte)
	// GiveUp prepares the empty write that stands for one of the client's.
	GiveUp(r, empty *Request)

	// HeadDue is when the client's oldest request times out, and DueOf when any does.
	HeadDue() host.Instant
	DueOf(*Request) host.Instant
	IsOldest(*Request) bool
	// Identity is the same for all of its requests, even those that it has given up on.
	Identity() any
	HasGivenUp() bool
	HasGathers() bool

	// HoldBehind has it start no more until a request is done, unless it waits already.
	HoldBehind(*Request)
	// WriteAwaits reports whether its next write waits for a read. HurryWrite ends that wait if it can.
	WriteAwaits(read *Request) bool
	HurryWrite()

	// These tell it what has become of its requests.
	NoteRead(partition int)
	NoteReadNumbered()
	NoteNumber(q *Queue, r *Request)
	NoteRenewal(*Request)
	NoteGrowth(bytes int)

	// WarmForAnswer prefetches what deliver needs.
	WarmForAnswer()
}

// Pop is a blocking pop, which has a request to wait and another to pop.
type Pop interface {
	Owner() Client
	ArrivedAt() host.Instant
	// Sent is called once either request has been written to a link.
	Sent(q *Queue, r *Request)
	WaitAnswered(answer []byte)
	// WriteAnswered returns the client's reply, which is nothing if the pop is to wait again.
	WriteAnswered(reply []byte) []byte
	// Call says that a key may have an element.
	Call()
	WaitAgain()
	// Postpone takes back a write that has not been sent, and waits again.
	Postpone(*Queue)
}

// Gather is a command that runs in parts.
type Gather interface {
	Take(part *Request, reply []byte)
	Abandon()
	WouldBeInDoubt() bool
	// Extend lets its timeout begin afresh.
	Extend(due host.Instant)
	// Abridged returns the command as the slow log shows it.
	Abridged() []string
	// RecountBytes adds up what its client is charged for it.
	RecountBytes(*invariant.Pace) int
}

// Bundle is the commands that go in one request, and share what becomes of it.
type Bundle interface {
	Answer(reply []byte)
	Fail(text string)
}
