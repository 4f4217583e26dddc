package gateway

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// slowTime is how long a command must take, from its start to its reply, to enter the slow log.
const slowTime = 50 * time.Millisecond

// passage is how a request has fared. For a command over several slots, it is that of the last part to be answered.
type passage struct {
	through          *queue       // nil if it has been in none
	queuedAt, sentAt host.Instant // the second is 0 while it is unsent
}

// setback is what last made a queue send its requests again.
type setback struct {
	cause string
	at    host.Instant
}

// The causes that the slow log gives. docs/monitoring.md explains them.
const (
	causeMove, causeLink, causeRefusal = "role-change", "no-link", "refused"
	causeSlowCommand, causeDiskFull    = "slow-command", "disk-full"
	causeLoan                          = "locked"
	causeHeld, causeQueue, causeNode   = "held", "queue", "node"
)

func (q *queue) noteSetback(cause string) { q.setback = setback{cause, q.account.now} }

// why blames the longest part of a request's time.
func (p *passage) why(took time.Duration, now host.Instant) command.Why {
	q := p.through
	if q == nil {
		return command.Why{Partition: -1, Cause: causeQueue, Queued: took}
	}
	why := command.Why{Partition: q.partition, Node: q.link.addr, Cause: causeNode, Queued: now.Sub(p.queuedAt)}
	if why.Held = max(took-why.Queued, 0); p.sentAt != 0 {
		why.Queued, why.OnNode = p.sentAt.Sub(p.queuedAt), now.Sub(p.sentAt)
	}
	switch {
	case why.OnNode >= max(why.Held, why.Queued):
	case q.setback.at >= now.Add(-took) && q.setback.cause != "":
		why.Cause = q.setback.cause
	case why.Held > why.Queued:
		why.Cause = causeHeld
	default:
		why.Cause = causeQueue
	}
	return why
}

// book counts the time of a request that has been answered.
func (c *client) book(r *request, took time.Duration) {
	w := c.worker
	if w.tally.Took(r.spec, took); took >= slowTime && w.reporter.slowLeft > 0 {
		w.reporter.slowLeft--
		w.slowLog.AddWhy(w.host.Wall(), took, c.state, r.abridged(), r.why(took, w.now))
	}
}

// abridged returns the request as the slow log shows it.
func (r *request) abridged() []string {
	if r.gather != nil {
		return command.AbridgeStart(r.gather.opening, r.gather.arguments)
	}
	if r.verb == once.Watch {
		return command.Abridge(append([][]byte{[]byte("WATCH")}, r.arguments()...))
	}
	var commands [][][]byte
	for args, ok := r.arguments(), true; ok && len(args) > 0; {
		var words [][]byte
		if words, args, ok = once.CutCommand(args); ok {
			commands = append(commands, words)
		}
	}
	switch len(commands) {
	case 0:
		return []string{r.spec.Name}
	case 1:
		return command.Abridge(commands[0])
	}
	return command.AbridgeTransaction(commands[1 : len(commands)-1]) // without its MULTI and EXEC
}

// arguments parses the buffer of a request that is not done.
func (r *request) arguments() (args [][]byte) {
	for rest, whole := r.buf, true; whole && len(rest) > 0; {
		var e resp.Element
		e, rest, whole = resp.CutElement(rest)
		args = append(args, e.Text)
	}
	return args
}

// noteCommand keeps a command's name and the start of its first argument. To keep all would slow each MGET.
func (g *gather) noteCommand(args [][]byte) {
	const keptBytes = 1 << 10
	for _, arg := range args[:min(len(args), 2)] {
		g.opening = append(g.opening, bytes.Clone(arg[:min(len(arg), keptBytes)]))
	}
	g.arguments = len(args)
}
