// Package spread runs a command as several requests, and makes one reply of theirs.
package spread

import (
	"bytes"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
)

// merger makes one reply of those to a command's parts.
type merger interface {
	// add takes a part's reply, which is no error. If it returns false, the parts that have not begun are dropped.
	add(g *gather, part int, reply []byte) (more bool)
	finish(w *resp.Writer)
}

// Client is the client of a command in parts.
type Client interface {
	queue.Client
	// Await lists a request whose reply it is to get, and withdraw gives up on one.
	Await(*queue.Request)
	Withdraw(*queue.Request)
	// WaitFor holds its next command until a request is done.
	WaitFor(*queue.Request) bool
	CountGathers(by int)
	Timeout() time.Duration
	// Touch has its limits checked at the end of the round.
	Touch()
}

// Command is a client's command that is about to start. Each of its methods runs one kind.
type Command struct {
	Client  Client
	Account *queue.Account
	Spec    *command.Spec
	Args    [][]byte
}

const unavailable = "-" + errtext.Unavailable + "\r\n"

// fullWidth is how many parts are queued at once, unless their replies may be large.
const fullWidth = 1024

// gather runs a command as several requests, each atomic by itself. The client starts
// no later command until all have been queued, which keeps its order in each partition.
type gather struct {
	merger
	client Client
	pool   *queue.Pool
	whole  *queue.Request
	// The start of the command, and how many arguments it has, are for the slow log.
	opening   [][]byte
	arguments int

	parts         []part
	begun, flying int
	width         int // how many may be queued at once
	textBytes     int // of the command: if that is heavy, so are its parts
	renewedAt     host.Instant
	firstDue      host.Instant

	bytes   int    // that the merger holds
	failure []byte // the first error
	changed bool   // a part has written, or may have
}

type part struct {
	*queue.Request // nil once it is done
	queue          *queue.Queue
}

// newGather returns one that has no parts yet, of which so many may be queued at once.
func (c Command) newGather(writes bool, width int, m merger) *gather {
	p := c.Account.Pool
	g := &gather{merger: m, client: c.Client, pool: p, whole: p.NewRequest(queue.VerbOf(writes)), width: width, renewedAt: p.Now}
	g.whole.Gather = g
	g.noteCommand(c.Args)
	return g
}

func (g *gather) Extend(due host.Instant) { g.firstDue = max(g.firstDue, due) }

func (g *gather) Abridged() []string { return command.AbridgeStart(g.opening, g.arguments) }

func (g *gather) addPart(q *queue.Queue, args [][]byte) *queue.Request {
	c := g.client
	r := g.pool.NewRequest(g.whole.Verb)
	r.Client, r.Gather, r.Index, r.OnlyReads = c, g, len(g.parts), g.whole.OnlyReads
	r.AddCommand(args)
	g.parts, r.Part = append(g.parts, part{r, q}), true
	c.NoteGrowth(admit.RequestBytes + len(r.Buf))
	return r
}

// start reports false if it has ended already, since a partition that it needs stays out.
func (g *gather) start() (runs bool) {
	c, needed := g.client, g.parts
	c.Await(g.whole)
	c.CountGathers(1)
	if _, needsFew := g.merger.(*anyKey); needsFew {
		needed = needed[:min(len(needed), g.width)]
	}
	if slices.ContainsFunc(needed, func(p part) bool { return p.queue.StaysOut() }) {
		g.failure = []byte(unavailable)
		g.dropUnbegun()
		g.end()
		return false
	}
	g.firstDue = g.whole.Due
	if g.begin(); g.begun < len(g.parts) {
		c.WaitFor(g.whole)
	}
	return true
}

// renew puts off the time limit, when a part that had to wait for room shows progress. A client that gave up would send
// a write again, so that gets only the time that it has spent running, and not its waits. None gets more than one
// timeout for each width of parts, however they trickle in.
func (g *gather) renew() {
	p, r := g.pool, g.whole
	switch gap := p.Now.Sub(g.renewedAt); {
	case !r.Writes():
		r.Due = p.Now.Add(g.client.Timeout())
	case gap < p.Config.Timeout/4:
		r.Due = r.Due.Add(gap)
	}
	widths := time.Duration((len(g.parts) - 1) / max(g.width, sweepWidth))
	g.renewedAt, r.Due = p.Now, min(r.Due, g.firstDue.Add(widths*g.client.Timeout()))
}

// begin queues as many parts as may be.
func (g *gather) begin() {
	for ; g.begun < len(g.parts) && g.flying < g.width; g.begun, g.flying = g.begun+1, g.flying+1 {
		p := g.parts[g.begun]
		if p.queue.StaysOut() {
			g.failure = []byte(unavailable)
			g.dropUnbegun()
			return
		}
		if g.begun >= g.width {
			g.renew()
		}
		// Only the whole times out. A congested link sends by this time, and must not let later commands' parts pass.
		p.Proto, p.Due = g.whole.Proto, g.pool.Now.Add(g.client.Timeout())
		if p.Weight > 0 {
			p.CountAgainst(p.queue.WindowFor(max(p.Weight, g.textBytes)), p.Weight, g.pool.Now)
		}
		p.queue.Add(p.Request)
	}
}

// hold charges the client for what the merger keeps, and reports whether that is still within bounds.
func (g *gather) hold(bytes int) bool {
	g.bytes += bytes
	g.client.NoteGrowth(bytes)
	g.client.Touch()
	return g.bytes <= maxGatheredBytes
}

// Take is given each part that has begun, with its reply.
func (g *gather) Take(r *queue.Request, reply []byte) {
	more, failed := false, reply[0] == '-'
	g.whole.Passage = r.Passage
	if !failed {
		more = g.add(g, r.Index, reply)
	} else if g.failure == nil {
		g.failure = bytes.Clone(reply)
	}
	g.changed = g.changed || r.Writes() && (!failed || bytes.HasPrefix(reply, []byte("-UNKNOWN")))
	g.drop(r.Index)
	if g.flying--; more && g.failure == nil {
		g.begin()
	} else {
		g.dropUnbegun()
	}
	if g.flying == 0 {
		g.end()
	}
}

func (g *gather) dropUnbegun() {
	for ; g.begun < len(g.parts); g.begun++ {
		g.drop(g.begun)
	}
}

func (g *gather) drop(i int) {
	c, r := g.client, g.parts[i].Request
	c.NoteGrowth(-admit.RequestBytes - len(r.Buf))
	g.pool.Recycle(r)
	g.parts[i].Request = nil
}

func (g *gather) end() {
	c := g.client
	c.CountGathers(-1)
	c.NoteGrowth(-g.bytes)
	switch {
	case g.failure != nil && g.changed:
		c.Fail(g.whole, errtext.InPart)
	case g.failure != nil:
		c.Fail(g.whole, string(g.failure[1:len(g.failure)-2]))
	default:
		w := resp.Writer{Proto: int(g.whole.Proto)}
		g.finish(&w)
		c.Answer(g.whole, w.Buf)
	}
}

// Abandon gives up on the parts that are left, which ends the whole.
func (g *gather) Abandon() {
	for i := range g.parts {
		if r := g.parts[i].Request; r != nil {
			g.client.Withdraw(r)
		}
	}
}

func (g *gather) RecountBytes(pace *invariant.Pace) int {
	bytes := g.bytes
	for _, p := range g.parts {
		pace.Step()
		if p.Request != nil {
			bytes += admit.RequestBytes + len(p.Buf)
		}
	}
	return bytes
}

// noteCommand keeps a command's name and the start of its first argument. To keep all would slow each MGET.
func (g *gather) noteCommand(args [][]byte) {
	const keptBytes = 1 << 10
	for _, arg := range args[:min(len(args), 2)] {
		g.opening = append(g.opening, bytes.Clone(arg[:min(len(arg), keptBytes)]))
	}
	g.arguments = len(args)
}

func (g *gather) WouldBeInDoubt() bool {
	for _, p := range g.parts[:g.begun] {
		if p.Request != nil && p.Writes() && p.Number != 0 {
			return true
		}
	}
	return g.changed
}

const (
	// maxGatheredBytes is a node's limit on one reply.
	maxGatheredBytes = 64 << 20
	errReplyTooLong  = "ERR the reply would be larger than 64 MiB"
)

type allOK struct{}

func (allOK) add(*gather, int, []byte) bool { return true }
func (allOK) finish(w *resp.Writer)         { w.OK() }
