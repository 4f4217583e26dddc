package gateway

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
)

// A client's messages are published in the order of its commands, each once the commands before it have taken effect.
// So a channel's subscribers get them in that order, and can read what the publisher wrote before.
//
// A PUBLISH is a letter (post.go), which is held here until the commands before it are answered. A transaction or script
// has its messages logged with its changes, and its partition posts them whatever becomes of the gateway. Nothing can
// hold those back, so it is the transaction that waits, for all the earlier commands that are not of its partition. The
// client gets its reply once the messages are saved at their homes (receipts.go).

// publisher is the part of a client that keeps its messages in order.
type publisher struct {
	// unposted counts the requests whose letters are waiting. They all follow lastPosted, unless that is nil.
	unposted   int
	lastPosted *request
	// lastMailer is the last request that mails, until it is answered. No unanswered one before it is of another partition.
	lastMailer *request
	inDoubt    pubsub.Doubts
	alias      *alias // nil until a write is given up on
	// formerAccounts are those whose queues may have commands of its that are in doubt.
	formerAccounts []*account
}

// An alias stands for a client in the writes that it has given up on, which outlive it. Only its address matters.
type alias struct{ _ byte }

// sending is the mail of a client's request, which is in no queue.
type sending struct {
	way    pubsub.Way
	mail   pubsub.Mail // of letters, until they are posted
	reply  []byte      // nil for a PUBLISH
	post   *post       // of letters, once they are posted
	settle func()      // set once the client has been left in doubt of it
}

// publish serves PUBLISH and SPUBLISH.
func (c *client) publish(st *step) {
	m := command.MessageOf(st.args)
	if why := pubsub.NameRefusal(len(m.Channel)); why != "" { // which also keeps the letter within a link's limits
		c.out.Error(why)
		return
	}
	r := c.worker.newRequest(once.Write)
	count := once.AppendNumber(r.buf, 3)
	r.buf, r.args = pubsub.Mail(count).With(&m), 4
	r.sending = &sending{way: pubsub.Letter, mail: r.buf[len(count):]}
	c.await(r)
	c.unposted++
	c.postMail()
}

// mayMail reports whether a command starts a transaction or script that may publish.
func (c *client) mayMail(st *step) bool {
	return st.mayPublish && !st.spec.Publishes() || c.multi.Open() && c.multi.request.mayPublish
}

// awaitsOtherWays reports whether a request that may publish must wait before it goes to a queue, and if so holds the
// client's input.
func (c *client) awaitsOtherWays(q *queue) bool {
	var last *request
	r := c.head
	if c.lastMailer != nil {
		r = c.lastMailer
	}
	for ; r != nil; r = r.next {
		sameWay := r.queue == q || r.sending != nil && r.sending.way == q.way()
		if !r.done && !sameWay {
			last = r
		}
	}
	return c.waitFor(last)
}

func (q *queue) way() pubsub.Way { return pubsub.Way(q.partition) }

// takeReceipt is given a write that has left the queue, and whose partition has yet to post its mail.
func (q *queue) takeReceipt(r *request, answer []byte) {
	receipt, reply := once.CutReceipt(answer)
	c, q := r.client, &q.account.queues[q.partition] // a lane is for one request at a time
	if c == nil {
		q.inquire(receipt, nil, func([]byte) { q.account.recycle(r) })
		return
	}
	r.sending = &sending{way: q.way(), reply: bytes.Clone(reply)}
	q.load(r, r.weight)
	q.inquire(receipt, r.publications, c.endOf(r))
}

// giveUp prepares the empty write that stands for one of the client's. Recycling it ends the doubt.
func (c *client) giveUp(r, empty *request) {
	if c.alias == nil {
		c.alias = &alias{}
	}
	empty.alias = c.alias
	empty.onlyReads = r.onlyReads && !r.mayPublish // a numbered read leaves nothing for a crossing to wait for
	if r.crossing != nil {
		r.crossing.leaveInDoubt(r, empty)
	}
	if r.mayPublish {
		empty.settle = c.doubt(r.queue.way())
	}
}

// doubt counts a command whose messages may yet be published, until settle is called.
func (c *client) doubt(w pubsub.Way) (settle func()) {
	a, settleDoubt := c.account, c.inDoubt.Add(w)
	if !a.inNode {
		return settleDoubt
	}
	a.clients++ // its session may outlive the client, so the account must stay to learn the outcome
	return func() {
		settleDoubt()
		a.leave()
	}
}

// stayForDoubts is called as the client changes its account. One without clients may never learn how its doubts end.
func (c *client) stayForDoubts() {
	if !c.inDoubt.Any() {
		c.leaveFormerAccounts()
	} else if a := c.account; a != nil && !slices.Contains(c.formerAccounts, a) {
		a.clients++
		c.formerAccounts = append(c.formerAccounts, a)
	}
}

func (c *client) leaveFormerAccounts() {
	for _, a := range c.formerAccounts {
		a.leave()
	}
	c.formerAccounts = nil
}

// dependsOn reports whether the client can go on only while an account does.
func (c *client) dependsOn(a *account) bool {
	return c.account == a || slices.Contains(c.formerAccounts, a) && c.inDoubt.Any()
}

// postMail posts the client's letters, up to the first request that a partition has yet to finish with.
func (c *client) postMail() {
	for c.unposted > 0 {
		r := c.head
		if c.lastPosted != nil {
			r = c.lastPosted.next
		}
		for r.done || r.hasLetters() && r.sending.mail == nil {
			r = r.next
		}
		if !r.hasLetters() {
			return
		}
		s, mail := r.sending, r.sending.mail
		s.mail, c.lastPosted, c.unposted = nil, r, c.unposted-1
		switch {
		case c.gone: // nothing starts for a client that has gone
		case c.inDoubt.Bar(pubsub.Letter):
			c.endSending(r, new([]byte("-"+pubsub.ErrTextBehindDoubt+"\r\n")))
		default:
			s.post = c.account.post(mail, false, c.endOf(r))
			s.post.publish = r
		}
	}
}

func (r *request) hasLetters() bool { return r.sending != nil && r.sending.way == pubsub.Letter }

// endOf returns what to call with the outcome of a request's sending, however late that comes.
func (c *client) endOf(r *request) func(outcome []byte) {
	s := r.sending
	return func(outcome []byte) {
		if s.settle != nil {
			s.settle()
		} else {
			c.endSending(r, &outcome)
		}
	}
}

// abandonSending answers a request whose messages are still on their way.
func (c *client) abandonSending(r *request) {
	if p := r.sending.post; p.refusable() {
		if refused := p.refuse(errUnavailable); refused {
			return
		}
		p.publish = nil
	}
	r.sending.settle = c.doubt(r.sending.way)
	c.endSending(r, nil)
}

func (c *client) endSending(r *request, outcome *[]byte) {
	reply := ReplyAfter(r.sending.reply, r.publications, outcome)
	if r.sending = nil; outcome != nil {
		c.worker.noteAnswer(r, len(reply))
	}
	c.worker.unload(r)
	if c.lastPosted == r {
		c.lastPosted = nil
	}
	if reply[0] == '-' {
		c.count(string(reply[1:]))
	}
	c.answer(r, reply)
}
