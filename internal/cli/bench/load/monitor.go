package load

import (
	"math/rand/v2"
	"strconv"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	pollInterval = 20 * time.Millisecond
	// quickPollInterval is for a Baton that pushes nothing. Its answer is empty until something changes.
	quickPollInterval = 4 * time.Millisecond
	// pollPerRun spaces out questions for a large CLUSTER SLOTS, which would otherwise keep slow nodes slow.
	pollPerRun    = 10 * time.Microsecond
	maxPause      = int64(500 * time.Millisecond)
	calmInterval  = 5 * time.Second               // between polls while nothing is in doubt
	pingInterval  = int64(200 * time.Millisecond) // between pings of one node
	downAfter     = int64(50 * time.Millisecond)  // without an answer to a question
	pingsPerPoll  = 8
	enoughSources = 3 // so that one with an old map holds nothing up
)

// monitor is the cluster's own connection to a node. Cluster.mu guards it.
type monitor struct {
	conn   host.Conn // nil unless the last question was answered
	asking bool
	asked  int64 // when it was last asked anything
	failed bool  // that ended without an answer
}

func (s *monitor) down(now int64) bool { return s.failed || s.asking && now-s.asked > downAfter }

// watch polls while any node is in doubt. Each question has its own goroutine and a
// node has at most one outstanding, so a frozen node holds nothing up.
func (c *Cluster) watch() {
	for {
		select {
		case <-c.stop:
			return
		case <-c.alarm:
		case <-time.After(calmInterval):
		}
		c.poll(Now())
		if c.actives != nil && c.pushing.Load() == 0 {
			time.Sleep(quickPollInterval)
		} else {
			time.Sleep(pollInterval)
		}
	}
}

// poll asks one of the few nodes that it is connected to for the map. What it
// sends does not grow with the cluster, since the writes that are timed share its network.
func (c *Cluster) poll(now int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sources, others []*node
	for _, n := range c.nodes {
		switch {
		case n.asking:
		case n.conn != nil:
			sources = append(sources, n)
		case now-n.asked > pingInterval || n.asked == 0:
			others = append(others, n)
		}
	}
	if len(sources) > 0 && c.due(now) {
		if c.waiting == 0 || now-c.lastAsked > 2*maxPause { // or that doubt is over
			c.waiting = now
		}
		c.lastAsked = now
		c.ask(sources[rand.IntN(len(sources))], now, c.question()...)
	}
	if len(sources) < enoughSources && len(others) > 0 {
		c.ask(others[rand.IntN(len(others))], now, "PING")
	}
	for i, pings := 0, 0; i < len(c.nodes) && pings < pingsPerPoll; i++ {
		c.turn = (c.turn + 1) % len(c.nodes)
		if n := c.nodes[c.turn]; !n.asking && now-n.asked > pingInterval && c.wantsPing(n) {
			c.ask(n, now, "PING")
			pings++
		}
	}
}

// due reports whether it is time to ask for the map. Slow answers space the questions out, or
// a slow network would fill with copies of it, and get slower still.
func (c *Cluster) due(now int64) bool {
	slowness := c.took
	if c.waiting != 0 {
		slowness = max(slowness, c.lastAsked-c.waiting)
	}
	return now-c.lastAsked >= max(min(slowness/3, maxPause), int64(c.runs)*int64(pollPerRun))
}

func (c *Cluster) wantsPing(n *node) bool {
	return n.longSilent.Swap(false) || c.actives == nil && (n.failed || n.doubted.Swap(false))
}

func (c *Cluster) question() []string {
	if c.actives == nil {
		return []string{"CLUSTER", "SLOTS"}
	}
	return []string{"CLUSTER", "ACTIVES", strconv.Itoa(c.version)}
}

func (c *Cluster) ask(n *node, now int64, words ...string) {
	n.asking, n.asked = true, now
	conn := n.conn
	go func() {
		var reply Reply
		var err error
		if conn == nil {
			conn, err = c.dial(n.addr, nil)
		}
		if err == nil {
			reply, err = roundTrip(conn, words...)
		}
		if err == nil {
			n.answered.Store(Now())
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil && words[0] == "CLUSTER" {
			err = c.learn(n.addr, reply, now)
		}
		n.asking, n.failed, n.conn = false, err != nil, conn
		if conn != nil && (err != nil || c.closed) {
			conn.Close()
			n.conn = nil
		}
	}()
}
