package topics

import (
	"slices"
	"time"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
)

// shedTime is how long the nodes are given to learn of a shedding. All of them have the patterns, so all may ask at once.
const shedTime = 200 * time.Millisecond

// shed closes the subscribers that have the most topics on a crowded node, until that frees so many bytes. Watches go first.
func (l *listener) shed(from *link.Link, bytes int) {
	a := l.nodes
	if a.Now.Sub(l.shedAt) < shedTime {
		return
	}
	l.shedAt = a.Now
	topics := inOrder(l.wide)
	for p := range l.feeds {
		if f := &l.feeds[p]; slices.Contains(f.told, from) {
			topics = append(topics, inOrder(f.topics)...)
		}
	}
	bytes = l.shedWatches(topics, bytes)
	var holders []*Subscriber
	shares := map[*Subscriber]int{}
	for _, t := range topics {
		var q pubsub.Quota
		q.Charge(t, 1)
		var members []*member
		if e := l.index.Find(t); e != nil {
			members = slices.DeleteFunc(slices.Clone(e.Members), func(m *member) bool { return m.Holder.watch != nil })
		}
		for _, m := range members {
			if shares[m.Holder.Subscriber] == 0 {
				holders = append(holders, m.Holder.Subscriber)
			}
			shares[m.Holder.Subscriber] += max(q.Bytes()/len(members), 1)
		}
	}
	slices.SortStableFunc(holders, func(s, t *Subscriber) int { return shares[t] - shares[s] })
	for i := 0; i < len(holders) && bytes > 0; i++ {
		a.Config.Log.Warn("closing the subscriber that has the most topics, since a node has too many", "node", from.Addr, "user", a.User)
		holders[i].Mailbox.Break()
		bytes -= shares[holders[i]]
	}
}
