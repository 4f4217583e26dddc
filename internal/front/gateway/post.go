package gateway

import (
	"bytes"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// A message goes to its channel's home as a numbered write, called a letter. So it is logged once, whatever fails.
//
// A transaction or script may run in any partition. Its messages come back with its reply, once it is saved, and the
// client gets the reply when they are saved too. A client's messages are posted in the order of its commands, each once
// the commands before it have been answered. So a channel's subscribers get them in that order, and can read what the
// publisher wrote before.
//
// A letter is never withdrawn, since its transaction stands whether or not anybody still waits for the reply.

const (
	// maxStuckBytes is how many letters a queue keeps once the oldest has waited for a timeout. Nobody is charged for those.
	maxStuckBytes = 8 << 20
	errUnposted   = "UNKNOWN The command was saved, but its messages may or may not have been"
)

// post is the mail of one command.
type post struct {
	owed    bool   // its transaction is saved, so a home that is at a limit must take it all the same
	left    int    // letters that are unanswered
	outcome []byte // the first error, or else the last reply
	done    func(outcome []byte)
}

// letters is a queue's count of them.
type letters struct {
	bytes int
	due   host.Instant // when the oldest should have been answered, or a little earlier
}

// post sends mail home, and calls done once all of it is answered.
func (a *account) post(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	p := &post{owed: owed, left: 1, done: done}
	for m, args := range mail.All() {
		q := a.queueFor(pubsub.Home(m.Sharded, m.Channel))
		if p.left++; q.letters.bytes == 0 {
			q.letters.due = a.now.Add(a.cfg.Timeout)
		} else if q.letters.bytes > maxStuckBytes && q.letters.due < a.now {
			p.take([]byte("-" + errUnavailable + "\r\n"))
			continue
		}
		r := a.newRequest(once.Write)
		r.buf, r.args, r.post = host.AppendLong(once.AppendNumber(r.buf, 3), args), 4, p
		r.due = a.now.Add(a.cfg.Timeout)
		q.letters.bytes += requestBytes + len(r.buf)
		q.add(r)
	}
	p.take(nil)
}

func (p *post) take(reply []byte) {
	if reply != nil && (p.outcome == nil || p.outcome[0] != '-') {
		p.outcome = append(p.outcome[:0], reply...)
	}
	if p.left--; p.left == 0 {
		p.done(p.outcome)
	}
}

// answerLetter ends one that has left the queue.
func (q *queue) answerLetter(r *request, reply []byte) {
	p := r.post
	q.letters = letters{q.letters.bytes - requestBytes - len(r.buf), r.due}
	q.account.recycle(r)
	p.take(reply)
}

// ReplyAfter returns what a client is told when its command's mail has had an outcome, which is nil if it is not known.
// reply is the command's own, or nil for a PUBLISH.
func ReplyAfter(reply []byte, outcome *[]byte) []byte {
	switch {
	case reply == nil && outcome != nil:
		return *outcome
	case reply == nil:
		return []byte("-" + errUnknown + "\r\n")
	case outcome == nil || (*outcome)[0] == '-':
		return []byte("-" + errUnposted + "\r\n")
	}
	return reply
}

// sending is the mail of a client's request, which is in no queue.
type sending struct {
	mail  pubsub.Mail // until it is posted
	reply []byte      // nil for a PUBLISH
}

// publish serves PUBLISH and SPUBLISH.
func (c *client) publish(st *step) {
	m := command.MessageOf(st.args)
	if why := pubsub.Refusal(c.state.Limits, &m); why != "" { // which also keeps the letter within a link's limits
		c.out.Error(why)
		return
	}
	r := c.worker.newRequest(once.Write)
	count := once.AppendNumber(r.buf, 3)
	r.buf, r.args = pubsub.Mail(count).With(&m), 4
	r.sending = &sending{mail: r.buf[len(count):]}
	c.await(r)
	c.unposted++
	c.postMail()
}

// takeMail is given a write that has left its queue, and whose reply has mail.
func (a *account) takeMail(r *request, reply []byte) {
	mail, reply := pubsub.Detach(bytes.Clone(reply))
	c := r.client
	if c == nil {
		mail = r.order.AdmitLate(mail, r.place)
		a.recycle(r)
		a.post(mail, true, func([]byte) {})
		return
	}
	r.sending = &sending{mail, reply}
	c.unposted++
	c.postMail()
}

// giveUp makes the empty write that stands for one of the client's remember its place.
func (c *client) giveUp(empty *request) {
	if c.mailOrder == nil {
		c.mailOrder = &pubsub.Order{}
	}
	empty.order, empty.place = c.mailOrder, c.mailOrder.Doubt()
}

// postMail posts the client's mail, up to the first request that a node has yet to answer.
func (c *client) postMail() {
	for c.unposted > 0 {
		r := c.head
		if c.lastPosted != nil {
			r = c.lastPosted.next
		}
		for r.done || r.sending != nil && r.sending.mail == nil {
			r = r.next
		}
		if r.sending == nil {
			return
		}
		s, mail := r.sending, r.sending.mail
		if s.mail, c.lastPosted, c.unposted = nil, r, c.unposted-1; c.gone && s.reply == nil {
			continue // nothing starts for a client that has gone
		}
		c.mailOrder.Note(mail)
		c.account.post(mail, s.reply != nil, func(outcome []byte) {
			if r.sending == s {
				c.endSending(r, &outcome)
			}
		})
	}
}

func (c *client) endSending(r *request, outcome *[]byte) {
	reply := ReplyAfter(r.sending.reply, outcome)
	if r.sending = nil; c.lastPosted == r {
		c.lastPosted = nil
	}
	if reply[0] == '-' {
		c.count(string(reply[1:]))
	}
	c.answer(r, reply)
}
