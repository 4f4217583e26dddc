package queue

import (
	"cmp"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// Crossing is one that has started.
type Crossing struct {
	span.Span
	Account   *Account
	Request   *Request // nil once that has been given up on, or is over
	Bare      bool     // it is a bare command (client/spread.go), or begins with one
	Leads     bool     // the commands behind it may join it (client/bundle.go)
	InDoubt   bool     // it has been given up on, and may still run
	Rehomed   bool
	TakenBack bool // or that has been tried
	expiring  bool // it has had due fields to expire since it was last taken back
	crowded   bool // it began in an overload
	began     host.Instant
	weight    int // in the window of all, while it counts there
}

// noteExpiring accepts nil.
func (x *Crossing) noteExpiring() {
	if x != nil {
		x.expiring = true
	}
}

// Over reports that it can no longer run.
func (x *Crossing) Over() bool { return !x.InDoubt && (x.Request == nil || x.Request.Done) }

// Reprieve returns when to give up on a request that would be in doubt at its timeout. A crossing may have spent some of
// that waiting for its turn, and so have too little left for a failover. It gets that time back, up to a tenth of the timeout.
func (r *Request) Reprieve(due host.Instant, timeout time.Duration) host.Instant {
	x := r.Crossing
	if x == nil || due.Sub(r.queuedAt) < timeout/2 { // one that began late may have had its tenth
		return due
	}
	until := due.Add(timeout / 10)
	for _, p := range x.Partitions {
		until = min(until, x.Account.Queues[p].AnsweredAt.Add(timeout))
	}
	return max(due, until)
}

// A crossing may take one more timeout for each so many arguments, and for each so many bytes.
const argsPerTimeout, bytesPerTimeout = 16 << 10, 4 << 20

// allowForSize keeps a large crossing's timeout from running while all its partitions answer.
func (r *Request) allowForSize() {
	x, timeouts := r.Crossing, r.Args/argsPerTimeout+len(r.Buf)/bytesPerTimeout
	a := x.Account
	if timeouts == 0 || r.Client == nil || x.TakenBack || a.AnySilent(&x.Span) {
		return
	}
	if x.began = cmp.Or(x.began, a.Now); a.Now.Sub(x.began) < time.Duration(timeouts)*a.Nodes.Timeout {
		r.Due = max(r.Due, a.Now.Add(a.Nodes.Timeout))
		r.Client.NoteRenewal(r)
	}
}

// LeaveInDoubt is given a crossing's request that is given up on, and the empty write that stands for it.
func (x *Crossing) LeaveInDoubt(r, empty *Request) {
	x.Request, x.InDoubt = nil, r.Writes()
	r.Crossing, empty.Crossing = nil, x
}

// rehome is given a crossing that has left its lane without running, since another of its slots asks to be the home.
func (a *Account) rehome(r *Request, answer []byte) {
	slot, ok := once.Number(answer)
	if ok = ok && slot < partmap.Slots; ok {
		a.Pool.Heat.Add(int(slot), span.ClaimedHeat)
	}
	if r.Client == nil {
		a.Pool.Recycle(r)
		return
	}
	if !ok || r.Args == 0 { // which has been disarmed
		r.Client.Fail(r, errtext.Unavailable)
		return
	}
	r.Crossing.Rehomed = true
	a.AddCrossing(r, int(slot))
}

// numberCrossing is for a read whose home is too old to take it without a number.
func (q *Queue) numberCrossing(r *Request) {
	if r.Client != nil {
		r.Verb, r.OnlyReads = once.Write, true
		q.Reads--
		r.Client.NoteReadNumbered()
	}
	q.rewindCalmly()
}

// appendAcross writes a lane's write or read.
func appendAcross(b []byte, h *once.Header, r *Request) []byte {
	if h.Verb = once.Across; r.Verb == once.Read {
		h.ID, h.Number, h.Floor = 0, 0, 0
	}
	return r.past().Append(h.Append(b, 1+r.Args))
}

func (r *Request) past() (p once.Past) {
	x := r.Crossing
	if x == nil {
		return p
	}
	if a := x.Account; r.Client != nil && a.Nodes.Level >= format.Level5 && !r.cannotCommit() {
		p.Waited = a.Nodes.Timeout - r.Client.DueOf(r).Sub(a.Now)
	}
	p.Final = x.Rehomed
	return p
}

// cannotCommit reports that a crossing has last met a long command or a full disk. If it kept its age, each sending
// would borrow its keys in vain, ahead of all others.
func (r *Request) cannotCommit() bool {
	s := &r.Queue.setback
	return s.at >= r.queuedAt && (s.cause == causeSlowCommand || s.cause == causeDiskFull)
}
