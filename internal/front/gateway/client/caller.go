package client

import (
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/spread"
)

// What queues ask of a client. The caller interface says what each is for.

func (c *client) Deliver(r *queue.Request, reply []byte) {
	if c.guess.open && c.parks(r, reply) {
		return
	}
	if r.Writes() && c.worker.Hall.tracked.InUse() {
		c.tellReaders(r)
	}
	c.takeAnswer(r, reply)
	if len(reply) > smallBytes && !c.Closed() {
		c.worker.lent.end()
		c.charge(c.memory()) // at once, or a shared reply could be copied for every client within a round
	}
}

// takeAnswer is Answer, by the short way if that will do.
func (c *client) takeAnswer(r *queue.Request, reply []byte) {
	if r.Plain && c.isPlain() && isPlainReply(r, reply) {
		c.give(r, reply)
		return
	}
	if c.tracker != nil {
		c.tracker.noteOwnWrite(r)
	}
	c.Answer(r, reply)
}

func (c *client) Identity() any {
	if c.alias != nil {
		return c.alias
	}
	return c
}

func (c *client) HoldBehind(r *queue.Request) {
	if c.blocker == nil {
		c.WaitFor(r)
	}
}

func (c *client) HurryWrite() {
	if c.numberReads(c.blocker.Queue) {
		c.blocker, c.hot.awaited = nil, nil
		c.task.Post()
	}
}

func (c *client) IsOldest(r *queue.Request) bool { return c.head == r }
func (c *client) HasGivenUp() bool               { return c.alias != nil }
func (c *client) HasGathers() bool               { return c.gathers > 0 }
func (c *client) WriteAwaits(read *queue.Request) bool {
	return c.blocker == read && c.hot.awaited == read
}
func (c *client) NoteRead(partition int) { c.readsOn.add(partition) }
func (c *client) NoteReadNumbered()      { c.reads-- }
func (c *client) NoteGrowth(bytes int)   { c.heldBytes += bytes }
func (c *client) CountGathers(by int)    { c.gathers += by }

func (c *client) NoteRenewal(r *queue.Request) {
	c.countWork(r, 0)
	c.logWait()
}

// inParts returns the command that is starting, to be run in parts.
func (c *client) inParts() spread.Command {
	return spread.Command{Client: c, Account: c.account, Spec: c.starting, Args: c.call.Args}
}
