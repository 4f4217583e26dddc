package client

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// A blocking pop cannot wait in its partition's queue, which other clients share. So it is sent in two parts.
//
// The wait is a read. The node answers it at once, and keeps a place for it among the key's waiters. Later the node
// calls it, and the gateway sends the client's command as an ordinary numbered write, which does not block. If another
// command has taken the element by then, the reply is null and the wait begins again.
//
// Only the write changes anything, so the queue's rules make it take effect once. A wait can be lost or repeated at no
// cost, and is simply sent again whenever its partition moves, its link breaks or the node dismisses it.
//
// A read of a timeline goes the same way, but is tried before the first wait, since it may fail or create a consumer
// even if there is nothing to read. One that starts at "$" waits first, and the answer says which ids that stands for.

// mapPollTime is the longest that a pop goes without looking for the gateway's first map.
const mapPollTime = 100 * time.Millisecond

// blockedPop is a client's blocking command. The client starts no other until it ends.
type blockedPop struct {
	client        *client
	slot          int
	command, keys []byte // the arguments of the write, and of the wait
	args, keyArgs int    // how many those are
	arrived       host.Instant
	until         host.Instant // the end of its own timeout
	due           host.Instant // and of the gateway's after that, unless a write has been sent

	wait, write *queue.Request // while they are unanswered
	// tag is that of the wait's last sending, or 0 if the node keeps no place for it. queue and link are those that it went by.
	tag   uint64
	queue *queue.Queue
	link  *link.Link

	// answered says that a wait has been since the pop's own timeout ended. An earlier answer would not do: the partition
	// may be out by then, and a write that is sent to it is not given up.
	called, answered bool
	// sawEmpty says that the keys have been empty since the command arrived, so null is a right answer.
	sawEmpty bool
	// unresolved says that the command has a "$", and must not be sent yet.
	unresolved bool
	// briefAt is when to try again, after an element that was too long for a gateway that is short of room (unread.go).
	briefAt host.Instant
}

// ready reports whether the write is due.
func (p *blockedPop) ready() bool { return (p.called || p.answered) && !p.unresolved }

func (p *blockedPop) lacksRoom() bool {
	c := p.client
	return c.worker.lacksRoomFor(c.starting) || c.worker.Now < p.briefAt && c.worker.isShortFor(c.starting)
}

// describe encodes the two requests.
func (p *blockedPop) describe(args [][]byte, pop command.Pop) {
	var keys resp.Writer
	keys.BulkString(pop.Type.String())
	for _, key := range slices.Concat(pop.Keys, pop.Wants) {
		keys.Bulk(key)
	}
	p.command, p.args, p.keys, p.keyArgs = once.AppendCommand(nil, args), 1+len(args), keys.Buf, 1+len(pop.Keys)+len(pop.Wants)
	p.unresolved = timeline.Unresolved(pop.Wants)
}

// arguments returns those of the command.
func (p *blockedPop) arguments() [][]byte {
	_, rest, _ := resp.CutElement(p.command) // the number of words
	args := make([][]byte, p.args-1)
	for i := range args {
		var e resp.Element
		e, rest, _ = resp.CutElement(rest)
		args[i] = e.Text
	}
	return args
}

// resolve puts ids in place of the wants, which are the command's last arguments and follow its keys.
func (p *blockedPop) resolve(ids [][]byte) {
	args := p.arguments()
	wants := args[len(args)-len(ids):]
	copy(wants, ids)
	p.describe(args, command.Pop{Type: record.Timeline, Keys: args[len(args)-2*len(ids):][:len(ids)], Wants: wants})
}

func (c *client) block(st *step) {
	pop, ok := st.spec.ParsePop(&c.call)
	if !ok {
		return
	}
	if c.gone || c.trailing.ends {
		c.refuse(errtext.Gone)
		return
	}
	waited := c.waitedBeforeCrash()
	p := &blockedPop{client: c, slot: st.slot, arrived: c.worker.Now.Add(-max(c.move.popWaited, waited)), until: host.Never, due: host.Never}
	p.describe(st.args, pop)
	p.called = pop.Type == record.Timeline && !p.unresolved
	if pop.Timeout > 0 {
		rest := max(pop.Timeout-waited, 0)
		p.until, p.due = c.worker.Now.Add(rest), c.due().Add(rest)
	}
	c.logBlocked(p, waited)
	c.pop, c.busy, c.move.popWaited = p, true, 0
	c.worker.Hall.blocked.Add(1)
	p.proceed(false)
}

// proceed takes whatever step is due. The client's task calls it, and says whether it has yet to see that the client is
// still there.
func (p *blockedPop) proceed(unsure bool) {
	c, w := p.client, p.client.worker
	if c.Closing() || c.leaving() {
		p.until, p.due = min(p.until, w.Now), min(p.due, w.Now.Add(w.Config.Timeout))
	}
	start := len(c.out.Buf)
	switch late, left, behindDoubt := w.Now >= p.until, c.ended || c.Socket.Ended(), c.crossingInDoubt(p.slot); {
	case left && p.write == nil:
		p.end()
		c.stopReading()
	case left && p.write.Number == 0:
		c.stopReading()
		p.write.Queue.Withdraw(p.write)
		c.Fail(p.write, errtext.Gone)
	case left: // but it may still be reading
		c.stopReading()
		c.heldBytes -= p.write.Queue.Disarm(p.write)
		fallthrough
	case p.write != nil:
		if p.write.Due <= w.Now {
			p.write.Due = min(w.Now.Add(c.Timeout()), p.giveUpAt())
		}
	case late && p.sawEmpty:
		c.out.NullArray()
		p.endWith(start)
	case w.Now >= p.due && (!p.ready() || w.Now >= c.withGrace(p.due) || c.account.Queues == nil || behindDoubt || p.lacksRoom() || c.waiting.Line != nil || c.account.QueueFor(p.slot).Late):
		c.refuse(cmp.Or(c.unreachable(), errtext.Unavailable))
		p.endWith(start)
	case c.account.Queues == nil || behindDoubt:
		c.task.RunBy(min(p.due, w.Now.Add(min(time.Millisecond+w.Now.Sub(p.arrived)/8, mapPollTime))))
	case p.ready() && p.lacksRoom():
		c.task.RunBy(w.Now.Add(sparedPoll))
	case c.waiting.Line != nil:
		c.task.RunBy(p.due)
	case p.ready():
		if !unsure {
			p.startWrite()
		}
	case p.wait == nil && (p.tag == 0 || late):
		p.wait = p.request(once.Wait, p.keys, p.keyArgs)
		p.wait.Due = w.Now
		c.account.QueueFor(p.slot).Add(p.wait)
		fallthrough
	default:
		if c.task.RunBy(p.due); !late {
			c.task.RunBy(p.until)
		}
	}
}

// startWrite takes its turn as any request does. None starts in an outage, since it could not be given up.
func (p *blockedPop) startWrite() {
	c, w := p.client, p.client.worker
	q, kind := c.account.QueueFor(p.slot), admit.KindOf(p.slot, c.starting.Write)
	weight := w.turns.Weigh(kind, len(p.command))
	switch win := q.WindowFor(weight); {
	case q.Late:
		c.task.RunBy(min(p.due, w.Now.Add(base.LongestPause)))
	case w.turns.Client != &c.waiting && w.turns.IsFull(win):
		w.turns.LineUp(&win.Line, &c.waiting, weight, host.Never)
		c.task.RunBy(p.due)
	default:
		p.withdrawWait()
		p.write, p.called = p.request(queue.VerbOf(c.starting.Write), p.command, p.args), false
		p.write.EndsBatch, p.write.Kind = true, kind
		q.Load(p.write, weight)
		c.Await(p.write)
		p.write.Due = min(w.Now.Add(c.Timeout()), c.withGrace(p.due))
		q.Add(p.write)
	}
}

// giveUpAt is when to give up on the write. Once that has been sent it may have taken an element, which its client is
// owed for as long as its connection is to stay.
func (p *blockedPop) giveUpAt() host.Instant {
	switch c := p.client; {
	case p.write.Number == 0:
		return p.due
	case c.closingSince != 0:
		return c.closingSince.Add(c.worker.Config.Timeout + pipelineTime)
	}
	return host.Never
}

// inDoubt reports whether the pop may have taken an element. It accepts nil.
func (p *blockedPop) inDoubt() bool { return p != nil && p.write != nil && p.write.Number != 0 }

func (p *blockedPop) request(verb once.Verb, buf []byte, args int) *queue.Request {
	r := p.client.worker.pool.NewRequest(verb)
	r.Buf, r.Args, r.Pop = append(r.Buf, buf...), args, p
	return r
}

// Sent is called once either request has been written to a link. The place is given up right behind the
// write, so the node calls the next waiter as soon as that has run, without waiting for it to be saved.
func (p *blockedPop) Sent(q *queue.Queue, r *queue.Request) {
	if p.leave(); r.Verb != once.Wait {
		return
	}
	if q.Waiters == nil {
		q.Waiters = map[uint64]queue.Pop{}
	}
	p.tag, p.queue, p.link, q.Waiters[r.Tag] = r.Tag, q, q.Link, p
	p.link.Waiters++
}

// leave gives up the place that the node keeps, if any.
func (p *blockedPop) leave() {
	if p.tag != 0 {
		p.link.Unwatch(p.queue.Partition, p.tag)
		p.link.Waiters--
		delete(p.queue.Waiters, p.tag)
		p.tag = 0
	}
}

func (p *blockedPop) withdrawWait() {
	if r := p.wait; r != nil {
		r.Queue.Withdraw(r)
		p.client.worker.pool.Recycle(r)
		p.wait = nil
	}
}

// WaitAnswered takes the node's answer to the wait.
func (p *blockedPop) WaitAnswered(answer []byte) {
	words := bytes.Split(answer, []byte(" "))
	p.wait, p.answered, p.sawEmpty = nil, p.client.worker.Now >= p.until, p.sawEmpty || string(words[0]) == once.Empty
	if c := p.client; bytes.HasPrefix(answer, []byte("-")) {
		start := len(c.out.Buf)
		c.out.Raw(answer)
		p.endWith(start)
	} else if p.unresolved && len(words)-1 == p.keyArgs/2 {
		p.resolve(words[1:])
		c.task.Post()
	} else if p.answered {
		c.task.Post()
	}
}

// WriteAnswered returns the client's reply, which is nothing if the pop is to wait again.
func (p *blockedPop) WriteAnswered(reply []byte) []byte {
	p.write = nil
	if w := p.client.worker; string(reply) == "-"+errUndelivered+"\r\n" {
		p.briefAt, p.called = w.Now.Add(w.Config.Timeout), true
		p.client.task.Post()
		return nil
	}
	if len(reply) > 0 && !once.TookNothing(reply) {
		p.end()
		return reply
	}
	if ran := len(reply) > 0; ran {
		p.sawEmpty = true
	} else {
		p.answered = false
	}
	p.client.task.Post()
	return nil
}

func (p *blockedPop) WaitAgain() {
	p.withdrawWait()
	p.leave()
	p.client.task.Post()
}

func (p *blockedPop) Postpone(q *queue.Queue) {
	q.Withdraw(p.write)
	p.client.Answer(p.write, nil)
	p.WaitAgain()
}

func (p *blockedPop) Call() {
	p.called = true
	p.client.task.Post()
}

func (p *blockedPop) Owner() queue.Client     { return p.client }
func (p *blockedPop) ArrivedAt() host.Instant { return p.arrived }

// endWith is end for a reply that no write has brought. It is in the output from start on.
func (p *blockedPop) endWith(start int) {
	c := p.client
	c.countReply()
	c.logOwnReply(c.out.Buf[start:])
	c.keepInOrder(start)
	p.end()
}

// end lets the client go on. It accepts nil.
func (p *blockedPop) end() {
	if p == nil {
		return
	}
	c := p.client
	p.WaitAgain()
	c.leaveLine()
	c.pop, c.busy = nil, false
	c.restartBacklog()
	c.worker.Hall.blocked.Add(-1)
}

// bytes is the memory that it holds. It accepts nil.
func (p *blockedPop) bytes() int {
	if p == nil {
		return 0
	}
	return len(p.command) + len(p.keys)
}
