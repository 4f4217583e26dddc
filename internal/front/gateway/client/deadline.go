package client

import (
	"math"
	"slices"
	"time"

	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// A command is due a timeout after it arrived, plus the time for which its connection has been served since. Some clients
// give a whole pipeline one timeout, and then send it again, so a wait must count against all the commands behind it.
//
// Only this file puts off a command that has yet to start. A request may be awaited past its due time (slowness.go), but
// that gives the commands behind it nothing. So such graces never add up.

// Input that is backed up in the kernels cannot be seen, so nothing tells when it was sent. It may be the rest of a long
// pipeline, or a busy connection's later commands. It counts as having arrived when it began to back up, but only until
// the connection is served again, or has had a quarter of a timeout to be refused in.

const (
	// unseen is the end of the last arrival, while that stands for such input.
	unseen = math.MaxInt64
	// maxArrivals is enough to tell apart those of two timeouts, since ones that are closer than a 128th share an entry.
	maxArrivals = 256
)

// clock is what a client's due times are worked out from.
type clock struct {
	arrivals []arrival     // of the input that has had to wait, oldest first
	served   time.Duration // in all
	judgedTo host.Instant  // the time before this has been counted as served, or never will be
	// ownUntil is how long the input may wait for something that the client has asked for, or 0.
	ownUntil  host.Instant
	crossedAt host.Instant // when a crossing was last answered
	// changeDue is when the change of subscriptions that is under way times out, or 0.
	changeDue host.Instant
}

// arrival is the input before some offset.
type arrival struct {
	end     int64
	at, due host.Instant
}

// held is the latest period in which a client's next command could not start. Until it ends, ended is Never.
type held struct{ began, ended host.Instant }

// hold is called whenever the next command has to wait.
func (c *client) hold() {
	if c.held.ended != host.Never {
		c.held = held{c.worker.Now, host.Never}
	}
	c.extendRun()
}

// noteArrival is called when input is left waiting.
func (c *client) noteArrival(due host.Instant) {
	offset := c.Socket.Offset()
	a, backedUp := arrival{offset + int64(c.Socket.Buffered()), c.worker.Now, due}, c.Socket.Arriving()
	if rest := c.unseenInput(); rest != nil { // which what has been read since was part of
		a.at, a.due, backedUp = rest.at, rest.due, true
		c.forgetUnseen()
	}
	c.arrivals = slices.DeleteFunc(c.arrivals, func(old arrival) bool { return old.end <= offset })
	switch n := len(c.arrivals); {
	case n > 0 && a.end <= c.arrivals[n-1].end:
	case n == maxArrivals || n > 0 && a.due.Sub(c.arrivals[n-1].due) < c.Timeout()/128:
		c.arrivals[n-1].end = a.end
	default:
		c.arrivals = append(c.arrivals, a)
	}
	if a.end = unseen; backedUp {
		c.arrivals = append(c.arrivals, a)
	}
}

// unseenInput returns its arrival, or nil.
func (c *client) unseenInput() *arrival {
	if n := len(c.arrivals); n > 0 && c.arrivals[n-1].end == unseen {
		return &c.arrivals[n-1]
	}
	return nil
}

func (c *client) forgetUnseen() { c.arrivals = c.arrivals[:len(c.arrivals)-1] }

// followsFailure reports that some input has waited behind a command which has only just failed.
func (c *client) followsFailure(a *arrival) bool {
	return c.failedAt >= a.at && c.worker.Now.Sub(c.failedAt) < c.Timeout()/4
}

// updateDues comes before any command is started or given up on.
func (c *client) updateDues() {
	c.countOwnWait()
	if rest := c.unseenInput(); rest != nil && c.head == nil && c.worker.Now.Sub(max(rest.due, c.failedAt)) >= c.Timeout()/4 {
		c.forgetUnseen()
	}
}

// noteBacklog ends each round that leaves the client stalled.
func (c *client) noteBacklog() {
	c.countOwnWait()
	c.noteArrival(c.worker.Now.Add(c.Timeout()))
	switch {
	case c.out.Blocked, c.busy && c.pop == nil && c.changeDue == 0: // it is not reading, or a thread works for it
		c.ownUntil = host.Never
	case c.upload.claim.Waiting(): // the rest of its request has yet to be let in
		c.ownUntil = host.Never
	case c.pop != nil && c.worker.Now < c.pop.until:
		c.ownUntil = c.pop.until
	default:
		c.ownUntil = 0
	}
	if w := c.worker; c.ownUntil != 0 && w.Now.Sub(c.judgedTo) >= w.Period() { // what came before may have been an outage
		c.judgedTo = w.Now
	}
}

// forgetArrivals is called when all the input that has come has started. If that ends within a command, the network has
// only fallen behind.
func (c *client) forgetArrivals() {
	c.ownUntil = 0
	if rest := c.unseenInput(); rest == nil || c.NoInput() || !c.followsFailure(rest) {
		c.arrivals = c.arrivals[:0]
	}
}

// countOwnWait counts as much of one as has passed.
func (c *client) countOwnWait() {
	if c.ownUntil != 0 {
		c.countServed(c.judgedTo, min(c.ownUntil, c.worker.Now))
	}
}

// countWork is given a request that a node has answered or is working on, and the earliest time that may count.
func (c *client) countWork(r *queue.Request, since host.Instant) {
	if rest := c.unseenInput(); rest != nil && !c.followsFailure(rest) {
		c.forgetUnseen()
	}
	if r.Crossing != nil {
		c.crossedAt = c.worker.Now
	}
	if now := c.worker.Now; c.judgedTo < now {
		c.countOwnWait()
		c.countServed(r.ServedSince(max(since, c.judgedTo), &c.worker.Thread), now)
		c.judgedTo = now
	}
}

// countReply is countWork for a reply that no request has brought. A long wait for one is taken for an outage.
func (c *client) countReply() {
	if c.countOwnWait(); c.worker.Now.Sub(c.judgedTo) < c.Timeout()/2 {
		c.countServed(c.judgedTo, c.worker.Now)
	}
	c.judgedTo = c.worker.Now
}

// countChange is called when a change of subscriptions is answered.
func (c *client) countChange() {
	if c.worker.Now >= c.changeDue {
		c.countFailure()
	}
	c.countReply()
	c.changeDue = 0
}

// countFailure keeps the time that led to one from ever counting as served.
func (c *client) countFailure() {
	c.countOwnWait()
	c.judgedTo = c.worker.Now
}

func (c *client) countServed(from, to host.Instant) {
	if from >= to {
		return
	}
	c.served, c.judgedTo = c.served+to.Sub(from), to
	for i := range c.arrivals {
		a := &c.arrivals[i]
		a.due = a.due.Add(max(to.Sub(max(from, a.at)), 0))
	}
}

// due is when the next command is.
func (c *client) due() host.Instant {
	for _, a := range c.arrivals {
		if c.Socket.Offset() < a.end {
			return a.due
		}
	}
	return c.worker.Now.Add(c.Timeout())
}

// withGrace is when a request times out, if it starts now for a command that is due at some time. One that starts late
// gets long enough for a healthy partition to answer, but only up to a tenth of the timeout past that time.
func (c *client) withGrace(due host.Instant) host.Instant {
	return max(due, min(c.worker.Now, due).Add(c.Timeout()/10))
}

// setDue is given a request as it starts.
func (c *client) setDue(r *queue.Request) {
	if r.Due, r.Served, r.Began = c.due(), c.served, c.worker.Now; c.held.ended >= r.Began {
		r.Began = c.held.began
	}
	if r.Crossing == nil || !c.account.AnySilent(&r.Crossing.Span) {
		r.Due = c.withGrace(r.Due)
	}
	// A crossing needs several saves, and what follows one may well meet a lent key. No outage goes on if none has failed.
	if len(c.arrivals) > 0 && c.failedAt < c.arrivals[0].at && (r.Crossing != nil || c.crossedAt == c.answeredAt) && c.answeredAt >= c.arrivals[0].at {
		r.Due = max(r.Due, min(c.answeredAt, c.due()).Add(c.worker.AnswerTime()))
	}
}

// overdue reports whether a command is to be refused, since its time has passed before it could start. A read cannot
// end in doubt, so it may still start just after a wait that has timed out.
func (c *client) overdue(st *step) bool {
	due := c.due()
	if c.worker.Now < due || c.account.Queues == nil || c.multi.Queues(st.spec) || pubsub.ChangesSubscriptions(st.spec) {
		return false
	}
	return c.changesAnything(st) || c.worker.Now >= due.Add(c.Timeout()/32)
}

// HeadDue is when the client's oldest request times out.
func (c *client) HeadDue() host.Instant { return c.DueOf(c.head) }

// DueOf is that for any request. For a later one it may yet grow. A partition that has given no answer for a timeout is
// not awaited for longer, however well the others serve.
func (c *client) DueOf(r *queue.Request) host.Instant {
	since := c.turnAt
	if q := r.Queue; q != nil && !q.IsLane() { // a crossing starts only once those before it are answered
		since = min(since, q.AnsweredAt)
	}
	return max(r.Due, min(r.Due.Add(c.served-r.Served), since.Add(c.Timeout())))
}

// oldestWait returns how much of its timeout the oldest unanswered command has used, if there is one.
func (c *client) oldestWait() (waited time.Duration, waits bool) {
	switch {
	case c.head != nil:
		return c.Timeout() - c.HeadDue().Sub(c.worker.Now), true
	case c.held.ended == host.Never:
		return c.Timeout() - c.due().Sub(c.worker.Now), true
	}
	return 0, false
}

// resumeWait counts the time for which the client's input has waited at another gateway.
func (c *client) resumeWait(waited time.Duration) {
	if waited > 0 {
		c.held = held{c.worker.Now.Add(-min(waited, c.Timeout())), host.Never}
		c.backlogSince = c.held.began.Add(c.worker.Config.Timeout / 20) // which leaves time for a first map
		c.arrivals = nil
		c.noteArrival(c.backlogSince.Add(c.Timeout()))
	}
}

// waitedOutAnOutage reports that the next command's partition is known to be out, or has let a request time out in a
// pipeline that is a timeout old. Nearly all of it will do, since a pipeline's commands may arrive a moment apart.
func (c *client) waitedOutAnOutage(q *queue.Queue) bool {
	return q.Late && (q.StaysOut() || c.worker.Now.Sub(c.backlogSince) >= c.Timeout()*19/20)
}

// Timeout is that of the client's commands.
func (c *client) Timeout() time.Duration {
	if c.account == nil {
		return c.worker.Config.Timeout
	}
	return c.account.Nodes.Timeout
}

func (w *Worker) timeoutOf(user string) time.Duration {
	if w.Hall.draining.Load() {
		return w.Config.Timeout
	}
	return max(w.Config.UserTimeouts[user], w.Config.Timeout)
}

// endUserTimeouts leaves no command more than the gateway's own timeout, so that each is answered before a drain ends.
func (w *Worker) endUserTimeouts() {
	latest := w.Now.Add(w.Config.Timeout)
	for _, c := range w.Hall.Roster.All() {
		if c.worker != w || c.Timeout() == w.Config.Timeout {
			continue
		}
		for r := c.head; r != nil; r = r.Next {
			r.Due = min(r.Due, latest)
		}
		for i := range c.arrivals {
			c.arrivals[i].due = min(c.arrivals[i].due, latest)
		}
		c.waiting.Until = min(c.waiting.Until, latest)
		c.task.Post()
	}
	for _, a := range w.accounts {
		a.Nodes.Timeout = w.Config.Timeout
	}
}
