package client

import (
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/trail"
)

// A transaction or script that publishes is answered in two steps (queue/receipts.go), and its partition forgets the first
// answer meanwhile. So the trail keeps that one, and a successor takes only the second step.

func (c *client) logMailed(q *queue.Queue, r *queue.Request, receipt, reply []byte) {
	if t := c.trailing.trail; t.Whole() {
		t.Mailed(r.Step.Input, trail.Mailed{Partition: uint64(q.Partition), Answer: once.AppendMailed(nil, receipt, reply)})
	}
}

// awaitsMapForMail reports whether the next command has run, and the gateway cannot ask about its messages yet. If so it
// looks again soon. To refuse the command would say that it had changed nothing.
func (c *client) awaitsMapForMail() bool {
	if c.account.Queues != nil || len(c.trailing.mailed) == 0 {
		return false
	}
	_, ran := c.trailing.mailed[c.trailing.trail.Mark(c.Socket.Buffered()).Input]
	if ran {
		c.task.RunBy(c.worker.Now.Add(mapPollTime))
	}
	return ran
}

// resumeMail takes the place of perform for such a command.
func (c *client) resumeMail(st *step, m trail.Mailed) {
	receipt, reply := once.CutReceipt(m.Answer)
	if c.gone {
		c.repeat(st, reply)
		return
	}
	r := c.worker.pool.NewRequest(once.Write)
	if c.multi.Open() {
		r.Publications = c.multi.request.Publications
		c.multi.reset(c.worker)
	}
	r.MayPublish, r.MayPop, c.lastMailer = true, true, r
	c.Await(r)
	c.AwaitMail(&c.account.Queues[m.Partition], r, receipt, reply)
}
