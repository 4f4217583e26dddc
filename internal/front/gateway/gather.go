package gateway

import (
	"bytes"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// merger makes one reply of those to a command's parts.
type merger interface {
	// add takes a part's reply, which is no error. If it returns false, the parts that have not begun are dropped.
	add(g *gather, part int, reply []byte) (more bool)
	finish(w *resp.Writer)
}

// gather runs a command as several requests, each atomic by itself. The client starts
// no later command until all have been queued, which keeps its order in each partition.
type gather struct {
	merger
	client *client
	whole  *request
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
	*request // nil once it is done
	queue    *queue
}

func (c *client) newGather(writes bool, width int, m merger) *gather {
	g := &gather{merger: m, client: c, whole: c.worker.newRequest(verbOf(writes)), width: width, renewedAt: c.worker.now}
	g.whole.gather = g
	g.noteCommand(c.call.Args)
	return g
}

func (g *gather) addPart(q *queue, args [][]byte) *request {
	c := g.client
	r := c.worker.newRequest(g.whole.verb)
	r.client, r.gather, r.index, r.onlyReads = c, g, len(g.parts), g.whole.onlyReads
	r.addCommand(args)
	g.parts, c.heldBytes = append(g.parts, part{r, q}), c.heldBytes+requestBytes+len(r.buf)
	return r
}

func (g *gather) start() {
	c := g.client
	c.await(g.whole)
	c.gathers, g.firstDue = c.gathers+1, g.whole.due
	if g.begin(); g.begun < len(g.parts) {
		c.waitFor(g.whole)
	}
}

// renew puts off the time limit, when a part that had to wait for room shows progress. A client that gave up would send
// a write again, so that gets only the time that it has spent running, and not its waits. None gets more than one
// timeout for each width of parts, however they trickle in.
func (g *gather) renew() {
	w, r := g.client.worker, g.whole
	switch gap := w.now.Sub(g.renewedAt); {
	case !r.writes():
		r.due = w.now.Add(g.client.timeout())
	case gap < w.cfg.Timeout/4:
		r.due = r.due.Add(gap)
	}
	widths := time.Duration((len(g.parts) - 1) / max(g.width, sweepWidth))
	g.renewedAt, r.due = w.now, min(r.due, g.firstDue.Add(widths*g.client.timeout()))
}

// begin queues as many parts as may be.
func (g *gather) begin() {
	for ; g.begun < len(g.parts) && g.flying < g.width; g.begun, g.flying = g.begun+1, g.flying+1 {
		p := g.parts[g.begun]
		if g.begun >= g.width {
			g.renew()
		}
		// Only the whole times out. A congested link sends by this time, and must not let later commands' parts pass.
		p.proto, p.due = g.whole.proto, g.client.worker.now.Add(g.client.timeout())
		if p.weight > 0 {
			p.queue.windowFor(max(p.weight, g.textBytes)).add(p.request, p.weight, g.client.worker.now)
		}
		p.queue.add(p.request)
	}
}

// hold charges the client for what the merger keeps, and reports whether that is still within bounds.
func (g *gather) hold(bytes int) bool {
	g.bytes, g.client.heldBytes = g.bytes+bytes, g.client.heldBytes+bytes
	g.client.touch()
	return g.bytes <= maxGatheredBytes
}

// take is given each part that has begun, with its reply.
func (g *gather) take(r *request, reply []byte) {
	more, failed := false, reply[0] == '-'
	g.whole.passage = r.passage
	if !failed {
		more = g.add(g, r.index, reply)
	} else if g.failure == nil {
		g.failure = bytes.Clone(reply)
	}
	g.changed = g.changed || r.writes() && (!failed || bytes.HasPrefix(reply, []byte("-UNKNOWN")))
	g.drop(r.index)
	if g.flying--; more && g.failure == nil {
		g.begin()
	} else {
		for ; g.begun < len(g.parts); g.begun++ {
			g.drop(g.begun)
		}
	}
	if g.flying == 0 {
		g.end()
	}
}

func (g *gather) drop(i int) {
	c, r := g.client, g.parts[i].request
	c.heldBytes -= requestBytes + len(r.buf)
	c.worker.recycle(r)
	g.parts[i].request = nil
}

func (g *gather) end() {
	c := g.client
	c.gathers, c.heldBytes = c.gathers-1, c.heldBytes-g.bytes
	switch {
	case g.failure != nil && g.changed:
		c.fail(g.whole, errInPart)
	case g.failure != nil:
		c.fail(g.whole, string(g.failure[1:len(g.failure)-2]))
	default:
		w := resp.Writer{Proto: int(g.whole.proto)}
		g.finish(&w)
		c.answer(g.whole, w.Buf)
	}
}

// abandon gives up on the parts that are left, which ends the whole.
func (g *gather) abandon() {
	for i := range g.parts {
		if r := g.parts[i].request; r != nil {
			g.client.withdraw(r)
		}
	}
}
