package queue

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway/link"
)

// nudgeTime is how often the nodes are asked for a database that has no active yet.
const nudgeTime = 20 * time.Millisecond

// SpreadQueues returns the queues of database 0.
func (a *Account) SpreadQueues() []Queue { return a.Queues[:a.Nodes.Settings.Partitions] }

// QueueFor returns the queue of a slot, to which the caller means to add a request.
func (a *Account) QueueFor(slot int) *Queue {
	q := &a.Queues[a.Nodes.Settings.PartitionOf(slot)]
	if slot >= partmap.Slots && q.Unused() {
		q.wakeBy(a.Now)
	}
	return q
}

// Unused reports that the map names no active, since the queue's database has never been asked for.
func (q *Queue) Unused() bool { return q.Link.Nowhere() }

// forgetUnused is given a whole map. That lacks a database which an earlier one had if the cluster has been restored.
func (a *Account) forgetUnused(news link.News) {
	for p := a.Nodes.Settings.Partitions; p < len(a.Queues); p++ {
		listed := slices.ContainsFunc(news.Nodes, func(n link.ActiveNode) bool { return slices.Contains(n.Partitions, p) })
		if q := &a.Queues[p]; !listed && !q.Unused() {
			q.move(new(link.Link))
			q.wakeBy(a.Now)
		}
	}
}

// nudge asks for an unused database. Any request for it makes a node do that, so this is one that needs no answer: the end
// of a watch that does not exist. The map then says where to send the queue.
func (q *Queue) nudge() {
	for _, l := range q.Account.Nodes.Links {
		l.Unwatch(q.Partition, 0)
	}
	q.wakeBy(q.Account.Now.Add(nudgeTime))
}
