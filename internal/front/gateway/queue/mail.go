package queue

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
)

// An Alias stands for a client in the writes that it has given up on, which outlive it. Only its address matters.
type Alias struct{ _ byte }

// Sending is the mail of a client's request, which is in no queue.
type Sending struct {
	Way    pubsub.Way
	Mail   pubsub.Mail // of letters, until they are posted
	Reply  []byte      // nil for a PUBLISH
	Post   *Post       // of letters, once they are posted
	Settle func()      // set once the client has been left in doubt of it
}

// Way is how the messages of its transactions are published.
func (q *Queue) Way() pubsub.Way { return pubsub.Way(q.Partition) }

// takeReceipt is given a write that has left the queue, and whose partition has yet to post its mail.
func (q *Queue) takeReceipt(r *Request, answer []byte) {
	receipt, reply := once.CutReceipt(answer)
	c, q := r.Client, &q.Account.Queues[q.Partition] // a lane is for one request at a time
	if c == nil {
		q.Inquire(receipt, nil, func([]byte) { q.Account.Pool.Recycle(r) })
		return
	}
	c.AwaitMail(q, r, receipt, reply)
}

// HasLetters reports whether its messages go home as letters.
func (r *Request) HasLetters() bool { return r.Sending != nil && r.Sending.Way == pubsub.Letter }
