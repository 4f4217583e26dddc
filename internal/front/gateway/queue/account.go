package queue

import (
	"errors"
	"time"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
)

func (a *Account) queueOf(tag uint64) *Queue {
	if p := int(tag % (1 << partitionBits)); p < len(a.Queues) {
		return a.Queues[p].owner(tag)
	}
	return nil
}

// waitingFor returns the queues that have requests for a link.
func (a *Account) waitingFor(l *link.Link) (queues []*Queue) {
	for i := range a.Queues {
		for q := range a.Queues[i].withLanes {
			if q.Link == l && q.Head != nil {
				queues = append(queues, q)
			}
		}
	}
	return queues
}

// Reroute implements link.Traffic.
func (a *Account) Reroute(from *link.Link, news link.News, fresh, whole bool) (resume func()) {
	if fresh && whole {
		a.forgetUnused(news)
	}
	var ready []*Queue
	moved := false
	for _, node := range news.Nodes {
		for _, p := range node.Partitions {
			q := &a.Queues[p]
			was := q.Link
			if fresh && q.Link.Addr != node.Addr {
				moved = moved || q.flying > 0
				q.move(a.Nodes.LinkTo(node.Addr))
				q.Link.Hurry()
			} else if q.Link != from || node.Addr != from.Addr || q.recall.owed > 0 {
				continue
			}
			if !whole || q.Link != was {
				q.noteHope()
			}
			// The partition has moved, or its active has just learned of its role. Either may end a refusal, so try
			// again now.
			for q := range q.withLanes {
				if q.resumeAt, q.pause = 0, 0; q.unsent != nil {
					ready = append(ready, q)
				}
			}
		}
	}
	return func() {
		sendOldestFirst(ready)
		if moved {
			a.hurryWrites()
		}
	}
}

func (q *Queue) move(to *link.Link) {
	q.noteUndone()
	q.loseSendings(causeMove)
	q.Account.Nodes.Assign(q.Partition, to)
	for q := range q.withLanes {
		q.setLink(to)
	}
}

// loseSendings is for when nothing that was sent to a partition will be answered.
func (q *Queue) loseSendings(cause string) {
	for q := range q.withLanes {
		q.noteSetback(cause)
		q.rewind()
	}
	q.dismissWaiters()
}

// MakeQueues implements link.Traffic.
func (a *Account) MakeQueues() {
	a.Queues = make([]Queue, len(a.Nodes.Actives))
	for p := range a.Queues {
		a.Queues[p] = Queue{Account: a, Partition: p}
		a.Queues[p].setLink(a.Nodes.Actives[p])
	}
}

func (q *Queue) setLink(to *link.Link) {
	q.Link = to
	q.light.Pressure, q.mailing.Pressure, q.mailing.OfMail = &q.Pressure, &q.Pressure, true
	q.Account.Turns.Charge(&q.light, &to.Credit)
	q.Account.Turns.Charge(&q.mailing, &to.Credit)
}

// LoseLink implements link.Traffic.
func (a *Account) LoseLink(l *link.Link) {
	for i := range a.Queues {
		if q := &a.Queues[i]; q.Link == l {
			q.loseSendings(causeLink)
		}
	}
}

// ResumeLink implements link.Traffic.
func (a *Account) ResumeLink(l *link.Link) {
	queues := a.waitingFor(l)
	for _, q := range queues {
		q.noteHope()
	}
	sendOldestFirst(queues)
}

// Needs implements link.Traffic.
func (a *Account) Needs(l *link.Link) bool { return len(a.waitingFor(l)) > 0 }

// Account is one login's queues, on one worker.
type Account struct {
	*base.Thread
	Turns *admit.Turns
	Pool  *Pool
	Nodes link.Nodes

	Queues       []Queue // by partition; nil until a node has given the map
	allCrossings admit.Window
	heavyMail    admit.HeavyMail
}

// NewAccount returns one that dials nothing until its nodes are joined.
func NewAccount(p *Pool, b *link.Switchboard, who link.Login, timeout time.Duration) *Account {
	a := &Account{Thread: p.Thread, Turns: p.Turns, Pool: p}
	a.Nodes.Start(b, who, timeout, a)
	return a
}

// Written returns the partitions whose ids are still in use.
func (a *Account) Written() (partitions []int) {
	for p := range a.Queues {
		if q := &a.Queues[p]; q.ID != 0 && a.Now.Sub(q.numberedAt) < idleIDTime {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

var errUnopened = errors.New("a partition has given no id yet")

// OpenIDs asks for a few more, since each is a write that the nodes must fit in beside their load.
func (a *Account) OpenIDs(partitions []int) (err error) {
	const atOnce = 8
	asked := 0
	for _, p := range partitions {
		q := &a.Queues[p]
		if q.ID != 0 {
			continue
		}
		if err = errUnopened; !q.opening && asked < atOnce {
			q.opening, asked = true, asked+1
			q.Add(a.Pool.NewRequest(once.Open))
		}
	}
	return err
}

// HasWithdrawn reports whether a request that was given up on is still queued.
func (a *Account) HasWithdrawn() bool {
	for p := range a.Queues {
		for q := range a.Queues[p].withLanes {
			for r := q.Head; r != nil; r = r.After {
				if r.withdrawn() {
					return true
				}
			}
		}
	}
	return false
}

// ClearsBacklog reports that a fault has just ended, and that several requests are on their way.
func (a *Account) ClearsBacklog() bool {
	if a.Now >= a.Turns.Overload.ExcusedUntil {
		return false
	}
	flying := 0
	for _, l := range a.Nodes.Links {
		flying += l.Flying
	}
	return flying > 1
}

// hurryWrites lets the writes that wait for reads start now, ahead of the backlog that follows a failover.
func (a *Account) hurryWrites() {
	var blocked []Client
	for i := range a.Queues {
		q := &a.Queues[i]
		for r := q.Head; r != nil && q.Reads > 0; r = r.After {
			if c := r.Client; c != nil && c.WriteAwaits(r) {
				blocked = append(blocked, c)
			}
		}
	}
	for _, c := range blocked {
		c.HurryWrite()
	}
}
