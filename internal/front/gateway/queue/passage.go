package queue

import (
	"cmp"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// Passage is how a request has fared. For a command over several slots, it is that of the last part to be answered.
type Passage struct {
	through          *Queue       // nil if it has been in none
	queuedAt, sentAt host.Instant // the second is 0 while it is unsent
}

// LastQueue returns the one that it is in, or last was.
func (p *Passage) LastQueue() *Queue { return p.through }

// setback is what last made a queue send its requests again.
type setback struct {
	cause string
	node  string // that it had been sending to
	at    host.Instant
}

// The causes that the slow log gives. docs/monitoring.md explains them.
const (
	causeMove, causeLink, causeRefusal = "role-change", "no-link", "refused"
	causeSlowCommand, causeDiskFull    = "slow-command", "disk-full"
	causeLoan                          = "locked"
	causeHeld, causeQueue, causeNode   = "held", "queue", "node"
)

func (q *Queue) noteSetback(cause string) { q.setback = setback{cause, q.Link.Addr, q.Account.Now} }

// ServedSince is given the start of a client's wait, which a node's word on a request has now ended. It returns the start
// of the part that was no wait for an outage, nor a long one for another client's command or loan.
func (r *Request) ServedSince(from host.Instant, t *base.Thread) host.Instant {
	q, wait := r.through, t.Now.Sub(from)
	long := wait >= t.Config.Timeout/2
	switch {
	case wait < t.Period(), q == nil && !long: // or a rebalance's many short pauses would use up a bulk load's time
		return from
	case q == nil:
		return t.Now
	case q.resending, long && q.setback.at > from:
		from = max(from, cmp.Or(r.sentAt, t.Now))
	}
	if x := r.Crossing; x != nil {
		for _, p := range x.Partitions {
			from = max(from, x.Account.Queues[p].lastOutage())
		}
	}
	return max(from, q.lastOutage())
}

// lastOutage is when one last ended, of the partition or of its link.
func (q *Queue) lastOutage() host.Instant { return max(q.backAt, q.Link.BackAt) }

// Why blames the longest part of a request's time.
func (p *Passage) Why(took time.Duration, now host.Instant) command.Why {
	q := p.through
	if q == nil {
		return command.Why{Partition: -1, Cause: causeQueue, Queued: took}
	}
	why := command.Why{Partition: q.Partition, Node: q.Link.Addr, Cause: causeNode, Queued: now.Sub(p.queuedAt)}
	if why.Held = max(took-why.Queued, 0); p.sentAt != 0 {
		why.Queued, why.OnNode = p.sentAt.Sub(p.queuedAt), now.Sub(p.sentAt)
	}
	switch {
	case why.OnNode >= max(why.Held, why.Queued):
	case q.setback.at >= now.Add(-took) && q.setback.cause != "":
		why.Cause, why.Node = q.setback.cause, cmp.Or(q.setback.node, why.Node)
	case why.Held > why.Queued:
		why.Cause = causeHeld
	default:
		why.Cause = causeQueue
	}
	return why
}

// IsVague reports that the partition's active may know a better cause.
func IsVague(why command.Why) bool {
	return why.Partition >= 0 && (why.Cause == causeNode || why.Cause == causeQueue || why.Cause == causeHeld)
}

// Abridged returns the request as the slow log shows it.
func (r *Request) Abridged() []string {
	if r.Gather != nil {
		return r.Gather.Abridged()
	}
	if r.Verb == once.Watch {
		return command.Abridge(append([][]byte{[]byte("WATCH")}, r.Arguments()...))
	}
	commands := r.Commands()
	switch len(commands) {
	case 0:
		return []string{r.Spec.Name}
	case 1:
		return command.Abridge(commands[0])
	}
	return command.AbridgeTransaction(commands[1 : len(commands)-1]) // without its MULTI and EXEC
}

// Commands returns those of a read or a write that is not done, without any once.Brief.
func (r *Request) Commands() (commands [][][]byte) {
	for args, ok := r.Arguments(), true; ok && len(args) > 0; {
		var words [][]byte
		if words, args, ok = once.CutCommand(args); ok && string(words[0]) != once.Brief {
			commands = append(commands, words)
		}
	}
	return commands
}

// Arguments parses the buffer of a request that is not done.
func (r *Request) Arguments() (args [][]byte) {
	for rest, whole := r.Buf, true; whole && len(rest) > 0; {
		var e resp.Element
		e, rest, whole = resp.CutElement(rest)
		args = append(args, e.Text)
	}
	return args
}
