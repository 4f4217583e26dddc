package changes

import "example.com/baton/client"

// A restore rewinds every name by itself. But if it is given up for the original, that has lost nothing, and cannot know
// that a name's sink has followed another cluster. So a process that knows tells it, in every partition, since the owner of
// one may have started since. That takes a claim, after which the rightful owner claims again and is rewound.

// severalClusters is the id of no cluster.
const severalClusters = "0"

// LastCluster returns what a process that goes on with this one's work needs as Config.LastCluster.
func (c *Consumer) LastCluster() string {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	if c.group != nil && len(c.group.rewinding) > 0 {
		return severalClusters
	}
	return c.r.pin.Identity().Cluster
}

// rewindAll is called when the sink has followed another cluster than the present one.
func (g *group) rewindAll() {
	r := g.c.r
	if r.cfg.InMemory { // it opens its own positions, which show what differs
		return
	}
	for _, p := range r.chosen() {
		if s := g.c.streams[p]; s != nil {
			s.drop()
		}
		if q := g.rewinding[p]; q != nil {
			r.cancel(q)
		}
		g.rewind(p)
	}
}

func (g *group) rewind(p int) {
	c := g.c
	q := &request{partition: p, command: func() []string { return append(c.claimCommand(p), "REWIND") }}
	q.answered = func(_ any, refused error) error {
		delete(g.rewinding, p)
		if g.foreign[p] = client.Code(refused) == "ERR"; g.foreign[p] || refused == nil { // v0.4.0 lacks the option
			return nil
		}
		return c.claimRefusal(p, refused)
	}
	if _, bound := c.generations[p]; !bound {
		q = c.ask(p, func(string) { g.rewind(p) })
	}
	g.rewinding[p] = q
	c.r.submit(q)
}
