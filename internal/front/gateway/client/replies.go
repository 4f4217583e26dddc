package client

import (
	"bytes"
	"strings"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

const (
	// A client starts no command while it has maxPending unanswered, or holds maxHeldBytes, counting the replies that it can expect.
	maxPending, maxHeldBytes = 1024, 8 << 20
	// firstReplyBytes is the size that a new client's replies are expected to have, which lets it start 32 commands.
	firstReplyBytes = maxHeldBytes / 32
)

const overloadedReply = "-" + errtext.Overloaded + "\r\n"

// replies is a client's requests in the order of their commands, from the first that is unanswered.
type replies struct {
	head, tail     *queue.Request
	pending, reads int             // the requests that are not done, and the reads among them
	gathers        int             // and the commands among them that have parts
	readsOn        partitionFilter // has the partitions of those reads
	heldBytes      int
	replyBytes     int          // about the largest of the last few
	answeredAt     host.Instant // when one was last done
	turnAt         host.Instant // when the head became that
	outputDue      host.Instant // when the oldest reply in the output would be late
	timedOutAt     host.Instant // when one was last given up on
	failedAt       host.Instant // when one last got an error of the gateway's own
	clock
	// blocker is a request that must be done before the next command starts.
	blocker *queue.Request
	// watching counts the WATCHes that are not done. Only another starts behind them.
	watching int
	held     held
	hot      hotSpot
	publisher
	// batchEnded says that the output has the last reply to some commands that came together.
	batchEnded bool
	// doubts says that a write has been answered UNKNOWN. It lasts until the first write after a WAIT.
	doubts, waited bool
	// failed says that a command has met an outage, or an EXEC has failed, since the last MULTI or DISCARD.
	failed bool
	debt
	longReplies
}

func (c *client) hasRoom() bool {
	held := c.heldBytes + c.out.Unsent()
	if c.state.Rights == 0 {
		return held < smallBytes/4
	}
	if c.Cutoff.On() {
		return true
	}
	if held >= smallBytes && c.worker.Hall.budget.isScarce() {
		return c.hasInheritedRoom()
	}
	return c.blocker == nil && !c.busy && !c.spared && !c.awaitsBriefReply() && c.pending < maxPending && held+c.pending*c.replyBytes < maxHeldBytes ||
		c.hasInheritedRoom()
}

// Await lists a request whose reply the client is to get.
func (c *client) Await(r *queue.Request) {
	r.Spec, r.Step = c.starting, c.trailing.step
	r.MayPop = r.Writes() && (r.MayPop || r.Pop != nil)
	r.NoTouch = c.state.NoTouch
	c.keepBrief(r)
	c.setDue(r)
	if r.Verb == once.Watch {
		c.watching++
	}
	c.expect(r)
}

// expect is the part of Await that a plain request needs too.
func (c *client) expect(r *queue.Request) {
	r.Client, r.Proto = c, uint8(max(c.out.Proto, 2))
	if r.MayPop {
		c.pops++
	}
	if c.reads == 0 {
		c.readsOn = partitionFilter{}
	}
	if c.pending++; r.Verb != once.Write {
		c.reads++
	} else if r.Writes() {
		c.hasWritten, c.doubts, c.waited = true, c.doubts && !c.waited, false
	}
	c.list(r)
}

func (c *client) list(r *queue.Request) {
	c.worker.audit.enrol(c)
	if c.tail == nil {
		c.head = r
	} else {
		c.tail.Next = r
	}
	c.tail, c.heldBytes = r, c.heldBytes+admit.RequestBytes+len(r.Buf)
}

// keepInOrder takes back what has been written to the output since start, if earlier replies are still to come.
func (c *client) keepInOrder(start int) {
	reply := c.out.Buf[start:]
	if c.head == nil || len(reply) == 0 {
		return
	}
	if c.out.Buf = c.out.Buf[:start]; string(reply) == overloadedReply {
		c.addRefusals(1)
		return
	}
	r := c.doneTail()
	r.Buf, r.Refusals = host.AppendLong(appendRefusals(r.Buf, int(r.Refusals)), reply), 0
	c.heldBytes += len(reply)
}

// addRefusals answers commands that an overload has refused. While they wait for earlier replies they are only counted.
func (c *client) addRefusals(n int) {
	if c.head == nil {
		c.out.Buf = appendRefusals(c.out.Buf, n)
		return
	}
	c.doneTail().Refusals += int32(n)
	c.heldBytes += n * len(overloadedReply)
}

func appendRefusals(b []byte, n int) []byte {
	for range n {
		b = append(b, overloadedReply...)
	}
	return b
}

// doneTail returns a last request that can hold further replies.
func (c *client) doneTail() *queue.Request {
	if !c.tail.Done || c.tail.Marked {
		r := c.worker.pool.NewRequest(once.Read)
		r.Done = true
		c.list(r)
	}
	return c.tail
}

// Answer ends a request that has left its queue. The reply is copied straight to the output if its turn has come.
func (c *client) Answer(r *queue.Request, reply []byte) {
	r.Plain = false
	if len(reply) > 0 && !resp.BeginsReply(reply[0]) {
		c.failUnreadable(r, reply)
		return
	}
	if r.IsPart() {
		r.Gather.Take(r, reply)
		return
	}
	if r.Bundle != nil {
		r.Bundle.Answer(reply)
		return
	}
	if r.Pop != nil {
		reply = r.Pop.WriteAnswered(reply)
	}
	if bytes.HasPrefix(reply, []byte("-")) {
		c.failed = c.failed || r.Spec.Name == "exec"
		c.call.NoteReply(r.Spec, reply)
	}
	if r == c.head && r.Next == nil && c.isLoneOutage(r.Spec, reply, 0) {
		reply = append([]byte("-"+command.LoneOutage), reply[1:]...)
	}
	if r.MayPop && !record.MayHoldElement(reply) {
		r.MayPop, c.pops = false, c.pops-1
	}
	if len(reply) >= longReplyBytes {
		reply = c.admitLong(r, reply)
	}
	c.logAnswer(r, reply)
	if r.Watches != nil {
		r.SettleWatches()
	} else if c.multi.Watching() && !bytes.HasPrefix(reply, []byte("-")) {
		c.multi.NoteRead()
	}
	if c.lastMailer == r {
		c.lastMailer = nil
	}
	if r.Verb == once.Watch {
		c.watching--
	}
	c.give(r, reply)
}

// give is the part of Answer that a plain request needs too.
func (c *client) give(r *queue.Request, reply []byte) {
	w := c.worker
	took := w.Now.Sub(r.Began)
	if len(reply) > 0 { // or it is a pop that waits again
		c.countWork(r, r.Due.Add(-c.Timeout()))
	}
	if c.book(r, took); r.Writes() {
		w.Counts.Writes.Add(took)
	} else {
		w.Counts.Reads.Add(took)
	}
	if c.pending--; r.Verb != once.Write {
		c.reads--
	} else if c.hot.write == r {
		c.hot.write = nil
	}
	if c.blocker == r {
		c.blocker = nil
	}
	c.heldBytes, c.replyBytes, r.Done = c.heldBytes-len(r.Buf), max(len(reply), c.replyBytes-c.replyBytes/8), true
	if r.Buf = r.Buf[:0]; r != c.head {
		r.Buf, c.heldBytes = host.AppendLong(r.Buf, reply), c.heldBytes+len(reply)
	} else {
		if c.borrowOutbox(len(reply)); r.LongBytes > 0 {
			c.listLong(r)
		}
		c.out.Buf = host.AppendLong(c.out.Buf, reply)
		c.outputDue, c.turnAt = min(c.outputDue, max(r.Due, c.turnAt.Add(w.Config.Timeout))), w.Now
		c.release()
	}
	if c.unposted > 0 {
		c.postMail()
	}
	if w.Now < c.outputDue { // or a pipeline's steady answers would keep the first from its client past its timeout
		c.corkedAt = 0
	}
	if c.answeredAt = w.Now; c.stalled && c.waiting.Line != &w.turns.Line && c.hasRoom() {
		c.task.Post()
	}
	c.Touch()
}

// failUnreadable keeps a node's private bytes from a client, which would wait for ever for the rest of the line.
func (c *client) failUnreadable(r *queue.Request, reply []byte) {
	c.worker.Config.Log.Error("a node's reply is not RESP, which is a bug", "first_byte", reply[0], "bytes", len(reply))
	c.Fail(r, errtext.Unreadable)
}

// isLoneOutage reports whether a reply is to get command.LoneOutage. Its command has so many bytes still in the input.
func (c *client) isLoneOutage(spec *command.Spec, reply []byte, ownBytes int) bool {
	if c.desk.shown == nil || !bytes.HasPrefix(reply, []byte("-"+command.Unavailable)) || c.gone {
		return false
	}
	onKeys := spec.Scope == command.Keyed || spec.Scope == command.Script || spec.Name == "exec" || spec.Name == "watch"
	return onKeys && c.Socket.Buffered() == ownBytes && !c.Socket.Unread()
}

// release moves the replies whose turn has come to the output.
func (c *client) release() {
	for r := c.head; r != nil && r.Done; r = c.head {
		if r.Next.WarmNext(); r.LongBytes > 0 {
			c.listLong(r)
		}
		if c.heldBytes -= admit.RequestBytes + len(r.Buf); len(r.Buf) > 0 {
			c.out.Buf = host.AppendLong(c.out.Buf, r.Buf)
		}
		c.head, c.batchEnded = r.Next, c.batchEnded || r.EndsBatch
		c.owe(r)
		if r.Refusals > 0 {
			c.out.Buf, c.heldBytes = appendRefusals(c.out.Buf, int(r.Refusals)), c.heldBytes-int(r.Refusals)*len(overloadedReply)
		}
		if r.Marked {
			c.passMark(r)
		}
		c.worker.pool.Recycle(r)
	}
	if c.head == nil {
		c.tail = nil
	}
}

// Fail answers a request with one of the gateway's own errors.
func (c *client) Fail(r *queue.Request, text string) {
	if c.countFailure(); r.Crossing != nil && !c.gone {
		r.Crossing.NoteFailure()
	}
	if r.Bundle != nil {
		r.Bundle.Fail(text)
		return
	}
	c.failedAt = c.worker.Now
	if !r.IsPart() {
		c.count(text)
	}
	c.Answer(r, []byte("-"+text+"\r\n"))
}

func (c *client) count(text string) {
	switch {
	case c.gone:
	case text == errtext.Overloaded:
		c.worker.Counts.Overloaded.Add(1)
		c.failed = true
	case strings.HasPrefix(text, "UNKNOWN"):
		c.worker.Counts.Unknown.Add(1)
		c.doubts, c.failed, c.move.unsettled = true, true, true
	case strings.HasPrefix(text, "UNAVAILABLE"):
		c.worker.Counts.Unavailable.Add(1)
		c.failed = true
	}
}

// abandon gives up on the oldest requests, for as long as they are due by a time.
func (c *client) abandon(dueBy host.Instant) {
	c.sendBundle()
	c.updateDues()
	for c.head != nil && c.head.Due <= dueBy && c.giveUpAt() <= dueBy {
		if wasParked := c.hurryGuess(); wasParked {
			continue
		}
		c.countFailure()
		if r := c.head; r.Gather != nil {
			r.Gather.Abandon()
		} else if r.Sending != nil {
			c.abandonSending(r)
		} else {
			c.Withdraw(r)
		}
	}
}

func (c *client) Withdraw(r *queue.Request) {
	q, text := r.Queue, errtext.Gone
	if !c.gone {
		text = errtext.Unavailable
	}
	if first := c.noteTimeout(q); first {
		defer q.PostponePops()
	}
	if q.Account.Nodes.ShutOut() {
		text = link.ErrShutOut
	}
	if q.Withdraw(r) && r.Writes() {
		text = errtext.Unknown
	}
	c.Fail(r, text)
}

// noteTimeout is given the queue of a request that is given up on. It reports whether that begins an outage there.
func (c *client) noteTimeout(q *queue.Queue) (first bool) {
	if c.gone {
		return false
	}
	first, q.Late, c.timedOutAt = !q.Late, true, c.worker.Now
	q.NoteFailure()
	return first
}

// unanswered returns the last request that is not done, or nil.
func (c *client) unanswered() (last *queue.Request) {
	for r := c.head; r != nil; r = r.Next {
		if !r.Done {
			last = r
		}
	}
	return last
}

// firstWatch returns the first WATCH that is not done, of which there must be one.
func (c *client) firstWatch() *queue.Request {
	r := c.head
	for r.Done || r.Verb != once.Watch {
		r = r.Next
	}
	return r
}

// WaitFor holds the next command until a request is done, and reports whether there is one to wait for.
func (c *client) WaitFor(r *queue.Request) bool {
	c.blocker = r
	return r != nil
}
