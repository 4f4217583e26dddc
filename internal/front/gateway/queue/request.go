package queue

import (
	"reflect"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
)

const (
	// A worker keeps so many requests for reuse, each with a buffer of up to keptRequestBytes.
	maxSpareRequests, keptRequestBytes = 1 << 14, 2 << 10
)

// Request is one command or transaction on its way. It stands in two lists: its partition's queue,
// until a node has answered it, and its client's replies, until those before it have been given.
type Request struct {
	core
	extras
	_ [16]byte // which gives it whole lines of the cache
}

// core is all that a plain request uses.
type core struct {
	// Buf holds the commands as once.AppendCommand writes them, which makes so many arguments.
	// Once the request is done, it holds the reply instead.
	Buf   []byte
	Args  int
	Verb  once.Verb
	Proto uint8
	Done  bool
	// Plain says that it has begun on the short way, and has no extras (client/plain.go).
	Plain bool
	// OneValue says that it is a read whose reply is likely to be small. OnlyReads says that it is a read that has been
	// numbered, and so is queued as a once.Write (client/order.go).
	OneValue, OnlyReads bool
	// EndsBatch says that its client had sent nothing more when it was read.
	EndsBatch bool
	// Slow says that it, or an earlier request of its client, has been handed back (recall.go).
	Slow bool
	// ranLong says that its script has been said to be running on the present active, and undone on how many before that.
	ranLong bool
	undone  uint8
	Part    bool // of a command that has a gather
	// shared says that its last sending was another's (share.go).
	shared bool
	// Follows says that it is a later member of a bundle, and so has no queue while another carries it.
	Follows bool
	// MayPop says that its reply may hold the only copy of an element (client/unread.go).
	MayPop bool
	// MayPublish says that one of its commands may (client/publisher.go).
	MayPublish bool
	// NoTouch says that its client has CLIENT NO-TOUCH on.
	NoTouch bool
	// Marked says that invalidations wait behind its reply (client/tracking.go).
	Marked bool
	Guess  uint8        // the id of the one on which it has started, or 0 (client/guess.go)
	Began  host.Instant // when it first could not start, or else started
	Due    host.Instant
	Served time.Duration // for how long its client had been, when it began (client/deadline.go)

	Passage

	window *admit.Window // that it counts against, if any
	Weight int
	Kind   admit.Kind
	// Refusals is how many more commands have been refused for an overload, right behind one that is done.
	Refusals int32
	// LongBytes is the size of the reply at the start of Buf, if that may be dropped (client/dropping.go).
	LongBytes int32

	Spec   *command.Spec // of the command that it answers
	Client Client        // nil if no one waits for it
	Next   *Request      // among the client's replies

	Queue         *Queue
	Before, After *Request
	Tag           uint64 // of the sending whose answer is awaited, or 0
	sentAs        uint64 // the tag of the last sending, even if its answer is not awaited
	sentIn        uint64 // its link's writes at that time
	Number        uint64 // of a write that has been sent

	Crossing *Crossing // that it is, or stands in for
}

// extras is what only some requests have.
type extras struct {
	Step         moving.Step
	Publications pubsub.Publications

	Scripts []*script.Script // that its commands name by their hash
	Watches []*Watch         // a WATCH's own, or those that an EXEC ends
	Bundle  Bundle           // that it carries
	Pop     Pop              // that it is the wait or the write of
	// A command over several slots has a gather and no queue. Each of its parts has the same gather, and an index.
	Gather Gather
	Index  int
	// A client's request that has mail has sending, and no queue. A letter has a post, and no client (post.go).
	Sending *Sending
	post    *Post
	inquiry *inquiry           // that it is the request of (receipts.go)
	counted func(reply []byte) // takes the answer to a once.Counted
	Alias   *Alias             // that of its client, if that has given up on it
	Settle  func()             // ends its client's doubt of its messages, if it may have any
}

// Pool is what the accounts of one worker share.
type Pool struct {
	*base.Thread
	Turns *admit.Turns
	spare []*Request
	Heat  span.Heat
}

// NewRequest returns an empty one, which must be recycled.
func (p *Pool) NewRequest(verb once.Verb) (r *Request) {
	if n := len(p.spare); n > 0 {
		r, p.spare = p.spare[n-1], p.spare[:n-1]
	} else {
		r = new(Request)
	}
	r.Verb, r.Proto = verb, 2
	return r
}

// Recycle ends a request that is in no queue, and keeps its memory.
func (p *Pool) Recycle(r *Request) {
	if !r.Plain {
		r.dropExtras()
	} else if invariant.Checked {
		invariant.Must(r.Crossing == nil && reflect.ValueOf(&r.extras).Elem().IsZero(), "a plain request has no extras")
	}
	buf := r.Buf[:0]
	if cap(buf) > keptRequestBytes {
		buf = nil
	}
	r.core = core{}
	if r.Buf = buf; len(p.spare) < maxSpareRequests {
		p.spare = append(p.spare, r)
	}
}

func (r *Request) dropExtras() {
	if r.Settle != nil {
		r.Settle()
	}
	if x := r.Crossing; x != nil {
		x.Request, x.InDoubt = nil, false
	}
	r.extras = extras{}
}

// AddCommand appends one.
func (r *Request) AddCommand(args [][]byte) {
	r.Buf, r.Args = once.AppendCommand(r.Buf, args), r.Args+1+len(args)
}

// MakeBrief puts once.Brief before its commands.
func (r *Request) MakeBrief() {
	r.Buf, r.Args = append(once.AppendCommand(nil, [][]byte{[]byte(once.Brief)}), r.Buf...), r.Args+2
}

// Writes is false for a read that has been numbered.
func (r *Request) Writes() bool { return r.Verb == once.Write && !r.OnlyReads }

// withdrawn reports that it only stands in for one that was given up on.
func (r *Request) withdrawn() bool { return r.Client == nil && r.Args == 0 && r.Verb != once.Open }

// IsPart reports whether it is one part of a command.
func (r *Request) IsPart() bool { return r.Part }

// SourceBytes is the most by which sending the request's scripts themselves would lengthen it.
func (r *Request) SourceBytes() (n int) {
	for _, s := range r.Scripts {
		n += len(s.Source)
	}
	return n
}

// VerbOf returns the verb of a plain request.
func VerbOf(writes bool) once.Verb {
	if writes {
		return once.Write
	}
	return once.Read
}

// WouldBeInDoubt reports whether it could have had an effect, if it were given up now.
func (r *Request) WouldBeInDoubt() bool {
	switch {
	case r.Gather != nil:
		return r.Gather.WouldBeInDoubt()
	case r.Sending != nil:
		return !r.Sending.Post.Refusable() || r.Sending.Post.letter.Number != 0
	}
	return r.Writes() && r.Number != 0
}
