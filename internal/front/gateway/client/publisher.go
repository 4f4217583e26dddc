package client

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
)

// A client's messages are published in the order of its commands, each once the commands before it have taken effect.
// So a channel's subscribers get them in that order, and can read what the publisher wrote before.
//
// A PUBLISH is a letter (queue/post.go), which is held here until the commands before it are answered. A transaction or script
// has its messages logged with its changes, and its partition posts them whatever becomes of the gateway. Nothing can
// hold those back, so it is the transaction that waits, for all the earlier commands that are not of its partition. The
// client gets its reply once the messages are saved at their homes (queue/receipts.go).

// publisher is the part of a client that keeps its messages in order.
type publisher struct {
	// unposted counts the requests whose letters are waiting. They all follow lastPosted, unless that is nil.
	unposted   int
	lastPosted *queue.Request
	// lastMailer is the last request that mails, until it is answered. No unanswered one before it is of another partition.
	lastMailer *queue.Request
	inDoubt    pubsub.Doubts
	alias      *queue.Alias // nil until a write is given up on
	// formerAccounts are those whose queues may have commands of its that are in doubt.
	formerAccounts []*queue.Account
}

// publish serves PUBLISH and SPUBLISH.
func (c *client) publish(st *step) {
	m := command.MessageOf(st.args)
	if why := pubsub.NameRefusal(len(m.Channel)); why != "" { // which also keeps the letter within a link's limits
		c.out.Error(why)
		return
	}
	if c.waitedOutAnOutage(c.account.QueueFor(pubsub.Home(m.Sharded, m.Channel))) {
		c.refuse(errtext.Unavailable)
		return
	}
	r := c.worker.pool.NewRequest(once.Write)
	count := once.AppendNumber(r.Buf, 3)
	r.Buf, r.Args = pubsub.Mail(count).With(&m), 4
	r.Sending = &queue.Sending{Way: pubsub.Letter, Mail: r.Buf[len(count):]}
	c.Await(r)
	c.unposted++
	c.postMail()
}

// mayMail reports whether a command starts a transaction or script that may publish.
func (c *client) mayMail(st *step) bool {
	return st.mayPublish && !st.spec.Publishes() || c.multi.Open() && c.multi.request.MayPublish
}

// awaitsOtherWays reports whether a request that may publish must wait before it goes to a queue, and if so holds the
// client's input.
func (c *client) awaitsOtherWays(q *queue.Queue) bool {
	var last *queue.Request
	r := c.head
	if c.lastMailer != nil {
		r = c.lastMailer
	}
	for ; r != nil; r = r.Next {
		sameWay := r.Queue == q || r.Sending != nil && r.Sending.Way == q.Way()
		if !r.Done && !sameWay {
			last = r
		}
	}
	return c.WaitFor(last)
}

func (c *client) AwaitMail(q *queue.Queue, r *queue.Request, receipt, reply []byte) {
	if c.worker.Hall.tracked.InUse() {
		c.tellReaders(r)
	}
	c.logMailed(q, r, receipt, reply)
	r.Sending = &queue.Sending{Way: q.Way(), Reply: bytes.Clone(reply)}
	q.Load(r, r.Weight)
	q.Inquire(receipt, r.Publications, c.endOf(r))
}

// GiveUp prepares the empty write that stands for one of the client's. Recycling it ends the doubt.
func (c *client) GiveUp(r, empty *queue.Request) {
	if c.alias == nil {
		c.alias = &queue.Alias{}
	}
	empty.Alias = c.alias
	empty.OnlyReads = r.OnlyReads && !r.MayPublish // a numbered read leaves nothing for a crossing to wait for
	if r.Crossing != nil {
		r.Crossing.LeaveInDoubt(r, empty)
	}
	if r.MayPublish {
		empty.Settle = c.doubt(r.Queue.Way())
	}
}

// doubt counts a command whose messages may yet be published, until settle is called.
func (c *client) doubt(w pubsub.Way) (settle func()) {
	a, settleDoubt := c.account, c.inDoubt.Add(w)
	if !a.InNode {
		return settleDoubt
	}
	a.Nodes.Clients++ // its session may outlive the client, so the account must stay to learn the outcome
	return func() {
		settleDoubt()
		a.Nodes.Leave()
	}
}

// stayForDoubts is called as the client changes its account. One without clients may never learn how its doubts end.
func (c *client) stayForDoubts() {
	if !c.inDoubt.Any() {
		c.leaveFormerAccounts()
	} else if a := c.account; a != nil && !slices.Contains(c.formerAccounts, a) {
		a.Nodes.Clients++
		c.formerAccounts = append(c.formerAccounts, a)
	}
}

func (c *client) leaveFormerAccounts() {
	for _, a := range c.formerAccounts {
		a.Nodes.Leave()
	}
	c.formerAccounts = nil
}

// dependsOn reports whether the client can go on only while an account does.
func (c *client) dependsOn(a *queue.Account) bool {
	return c.account == a || slices.Contains(c.formerAccounts, a) && c.inDoubt.Any()
}

// postMail posts the client's letters, up to the first request that a partition has yet to finish with.
func (c *client) postMail() {
	for c.unposted > 0 {
		r := c.head
		if c.lastPosted != nil {
			r = c.lastPosted.Next
		}
		for r.Done || r.HasLetters() && r.Sending.Mail == nil {
			r = r.Next
		}
		if !r.HasLetters() {
			return
		}
		s, mail := r.Sending, r.Sending.Mail
		s.Mail, c.lastPosted, c.unposted = nil, r, c.unposted-1
		switch {
		case c.gone: // nothing starts for a client that has gone
		case c.inDoubt.Bar(pubsub.Letter):
			c.endSending(r, new([]byte("-"+pubsub.ErrTextBehindDoubt+"\r\n")))
		case c.DueOf(r) <= c.worker.Now:
			c.countFailure()
			c.failedAt = c.worker.Now
			c.endSending(r, new([]byte("-"+errtext.Unavailable+"\r\n")))
		default:
			r.Due = max(r.Due, c.worker.Now.Add(c.Timeout()/10)) // as for a write that starts late
			c.account.Publish(r, mail, c.endOf(r))
		}
	}
}

// endOf returns what to call with the outcome of a request's sending, however late that comes.
func (c *client) endOf(r *queue.Request) func(outcome []byte) {
	s := r.Sending
	return func(outcome []byte) {
		if s.Settle != nil {
			s.Settle()
		} else {
			c.endSending(r, &outcome)
		}
	}
}

// abandonSending answers a request whose messages are still on their way.
func (c *client) abandonSending(r *queue.Request) {
	c.failedAt = c.worker.Now
	if p := r.Sending.Post; p.Refusable() {
		q := p.Queue()
		if first := c.noteTimeout(q); first {
			defer q.PostponePops()
		}
		if refused := p.Refuse(errtext.Unavailable); refused {
			return
		}
		p.Publish = nil
	}
	r.Sending.Settle = c.doubt(r.Sending.Way)
	c.endSending(r, nil)
}

func (c *client) endSending(r *queue.Request, outcome *[]byte) {
	reply := queue.ReplyAfter(r.Sending.Reply, r.Publications, outcome)
	if r.Sending = nil; outcome != nil {
		c.worker.pool.NoteAnswer(r, len(reply))
	}
	c.worker.pool.Unload(r)
	if c.lastPosted == r {
		c.lastPosted = nil
	}
	if reply[0] == '-' {
		c.count(string(reply[1:]))
	}
	c.Answer(r, reply)
}
