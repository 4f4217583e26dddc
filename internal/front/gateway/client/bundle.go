package client

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// A client's crossings run one at a time if they share a partition, and so do the other commands between them. A long
// pipeline of MSETs or MGETs would then outlast its client's timeout, and some clients send all of it again. So such a
// command takes along the commands that are already behind it in the input, as one transaction: a bundle. That gives each
// the reply that it would have got in its turn.
//
// A bundle is open only while its client is starting commands, so it adds no wait. Each member passes the checks of order
// that a crossing does. The first member's request carries them all, and is sent, taken back and given up as any
// crossing's is. If the nodes refuse the whole, as for lack of memory or one key that is too long, the members run one by one.

const (
	// A bundle takes no more members once it has so many arguments or bytes, since it locks its keys until all have run.
	bundleArgs, bundleBytes = 4 << 10, 1 << 20
	// maxPlainRun is how many commands on one slot may join in a row. More than that are quicker in their own queues.
	maxPlainRun = 64
	// maxOpenSized bounds the members that may each take long, since all run as one job under one timeout. A pipeline's
	// first bundle has one at most, and each that is answered promptly doubles that.
	maxOpenSized = 8
	// sharedWidth is how many partitions a worker's bundles may have together, but each may have leastWidth.
	sharedWidth, leastWidth = 1024, 16
)

// bundle is some consecutive commands of one client.
type bundle struct {
	client   *client
	crossing *queue.Crossing  // of them all
	members  []*queue.Request // that are unanswered; the first is the carrier

	args, bytes int
	plainRun    int
	openSized   int // members
	writes      bool
	sentAt      host.Instant

	// first is the carrier's own command, while that holds them all.
	first packed
}

// packed is a request's command, and how it is sent.
type packed struct {
	buf  []byte
	args int
	verb once.Verb
}

// offerBundle is given each command while a bundle is open. One that does not join it comes after it.
func (c *client) offerBundle(st *step) {
	if st.joins = c.mayJoin(st); !st.joins {
		c.sendBundle()
	}
}

// mayJoin reports whether a command is to be a member of the client's open bundle, once it may start.
//
// A member of a bundle that writes borrows its keys, which costs others more than a short wait costs this client. So only a
// long pipeline mixes reads with writes, or takes along commands that need not wait.
func (c *client) mayJoin(st *step) bool {
	b, spec, bare := c.bundle, st.spec, st.spreads()
	switch {
	case spec.Scope != command.Keyed || spec.Blocks() || spec.HandsOver:
		return false
	case !bare && (st.badKeys != "" || st.slot < 0 || b.plainRun == maxPlainRun):
		return false
	case !bare && spec.HasOpenSize() && b.openSized >= c.openSizedAllowed():
		return false
	case b.args+len(st.args) > bundleArgs || b.bytes+len(st.text) > bundleBytes:
		return false
	case c.worker.Now.Sub(c.pipelineSince()) < longPipelineTime && (spec.Write != b.writes || !bare && !c.reaches(st, &b.crossing.Span)):
		return false
	}
	s, why := c.spanOf(st)
	return why == "" && !c.account.AnySilent(&s) && c.hasWidthFor(&s)
}

// proven is how many members of open size a pipeline's bundles have been shown to have the time for.
type proven struct {
	pipeline host.Instant
	members  int
}

func (c *client) openSizedAllowed() int {
	if c.hot.proven.pipeline != c.pipelineSince() {
		return 1
	}
	return c.hot.proven.members
}

// notePace is called when a bundle has been answered whole.
func (b *bundle) notePace(took time.Duration) {
	switch c := b.client; {
	case took >= c.worker.Config.Timeout/4:
		c.hot.proven = proven{c.pipelineSince(), 1}
	case b.openSized > 0 && took < c.worker.Period():
		c.hot.proven = proven{c.pipelineSince(), min(max(2*b.openSized, c.openSizedAllowed()), maxOpenSized)}
	}
}

// hasWidthFor reports whether the open bundle may grow by a command's partitions. Wide bundles mostly want some of each
// other's keys, and then run one at a time. So the more crossings are under way, the narrower each is.
func (c *client) hasWidthFor(s *span.Span) bool {
	x, all := c.bundle.crossing, c.account.WindowOfAll()
	width := max(sharedWidth/(1+all.Count+all.Waiting), leastWidth)
	return len(x.Partitions) < width || !slices.ContainsFunc(s.Partitions, func(p int) bool { return !x.Has(p) })
}

// leadsBundle reports whether others may join a bare command. One that needs a partition which is out
// would take them down with it.
func (c *client) leadsBundle(st *step, s *span.Span) bool {
	return len(c.Socket.Input()) > len(st.text) && !c.account.AnySilent(s)
}

// openBundle is given such a command's request, and its home.
func (c *client) openBundle(r *queue.Request, home int) {
	r.Kind = admit.KindOf(home, r.Writes())
	c.bundle = &bundle{client: c, crossing: r.Crossing}
	c.bundle.add(r)
}

// join starts a command as a member of the open bundle.
func (c *client) join(st *step) {
	b, w := c.bundle, c.worker
	s, why := c.spanOf(st)
	if why != "" {
		c.refuse(why)
		return
	}
	b.plainRun++
	if st.spreads() {
		b.plainRun = 0
		w.Counts.Crossings.Add(1)
	} else if st.spec.HasOpenSize() {
		b.openSized++
	}
	w.pool.Heat.Name(s.Slots)
	b.crossing.Merge(&s)
	r := c.requestFor(st)
	r.Follows, r.Kind = true, admit.KindOf(s.Slots[0], st.spec.Write)
	c.Await(r)
	b.add(r)
}

func (b *bundle) add(r *queue.Request) {
	b.members = append(b.members, r)
	b.args, b.bytes = b.args+r.Args, b.bytes+len(r.Buf)
	b.writes = b.writes || r.Writes()
}

// sendBundle closes the client's open bundle, if it has one.
func (c *client) sendBundle() {
	if c.bundle != nil { // so that the usual case is inlined
		c.closeBundle(c.bundle)
	}
}

func (c *client) closeBundle(b *bundle) {
	c.bundle, b.sentAt = nil, c.worker.Now
	carrier := b.members[0]
	home := carrier.Kind.Slot()
	if len(b.members) > 1 {
		home = c.worker.pool.Heat.Choose(b.crossing.Slots, b.writes)
		all := packed{buf: once.AppendCommand(make([]byte, 0, b.bytes+64), multiCommand), args: b.args + 4, verb: queue.VerbOf(b.writes)}
		for _, r := range b.members {
			all.buf = append(all.buf, r.Buf...)
		}
		all.buf = once.AppendCommand(all.buf, execCommand)
		carrier.Bundle, b.first = b, c.repack(carrier, all)
	}
	c.sendCrossing(carrier, home)
}

// repack gives a listed request another command, and returns the one that it had.
func (c *client) repack(r *queue.Request, with packed) (had packed) {
	had = packed{r.Buf, r.Args, r.Verb}
	r.Buf, r.Args, r.Verb = with.buf, with.args, with.verb
	c.heldBytes += len(with.buf) - len(had.buf)
	if had.verb == once.Read {
		c.reads--
	}
	if with.verb == once.Read {
		c.reads++
	}
	return had
}

// unpack makes the carrier an ordinary request again, and reports whether it held all the members' commands.
func (b *bundle) unpack() (heldAll bool) {
	carrier := b.members[0]
	carrier.Bundle, heldAll = nil, b.first.buf != nil
	if heldAll {
		b.client.repack(carrier, b.first)
		b.first = packed{}
	}
	return heldAll
}

// Answer takes a node's reply to the carrier.
func (b *bundle) Answer(reply []byte) {
	c, carrier := b.client, b.members[0]
	switch heldAll := b.unpack(); {
	case !heldAll:
		b.members, carrier.Crossing = b.members[1:], nil
		b.sendAlone()
		c.Answer(carrier, reply)
	case bytes.HasPrefix(reply, []byte("-UNKNOWN")):
		b.failAll(string(bytes.TrimSpace(reply[1:])), len(b.members))
	case reply[0] == '-':
		b.sendAlone()
	default:
		b.notePace(c.worker.Now.Sub(b.sentAt))
		_, replies, _ := resp.CutElement(reply)
		passage := carrier.Passage
		for _, r := range b.members {
			reply, replies, _ = resp.CutReply(replies)
			r.Passage = passage
			c.Answer(r, reply)
		}
	}
}

// sendAlone sends the first member that is left by itself. The crossing goes on, so later commands still wait for all.
func (b *bundle) sendAlone() {
	x := b.crossing
	if len(b.members) == 0 {
		x.Request = nil
		return
	}
	r := b.members[0]
	r.Bundle, r.Crossing = b, x
	x.Request, x.Rehomed, x.TakenBack = r, false, false
	x.Account.AddCrossing(r, r.Kind.Slot())
}

// Fail takes one of the gateway's own errors for the carrier.
func (b *bundle) Fail(text string) {
	sent := 1
	if b.unpack() {
		sent = len(b.members)
	}
	b.failAll(text, sent)
}

// failAll ends every member. Only a write among the first so many can be in doubt.
func (b *bundle) failAll(text string, sent int) {
	for i, r := range b.members {
		if strings.HasPrefix(text, "UNKNOWN") && (i >= sent || !r.Writes()) {
			b.client.Fail(r, errtext.Unavailable)
		} else {
			b.client.Fail(r, text)
		}
	}
}
