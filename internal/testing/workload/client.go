package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/testing/check"
)

// client is one thread that sends commands.
type client struct {
	w       *Workload
	name    string
	timeout time.Duration
	routes  routes
	conns   []*conn
	marks   int
	gateway string // that it sends everything to, if any
}

func (w *Workload) newClient(name string, timeout time.Duration) *client {
	return &client{w: w, name: name, timeout: timeout, routes: w.newRoutes()}
}

func (c *client) conn(addr string) *conn {
	c.conns = slices.DeleteFunc(c.conns, func(conn *conn) bool { return conn.err != nil })
	if i := slices.IndexFunc(c.conns, func(conn *conn) bool { return conn.addr == addr }); i >= 0 {
		return c.conns[i]
	}
	conn := c.w.dial(c.name, addr, c.timeout)
	c.conns = append(c.conns, conn)
	return conn
}

func (c *client) hangUp() {
	for _, conn := range c.conns {
		conn.close()
	}
}

func (c *client) exchange(addr string, requests ...request) []check.Event {
	conn := c.conn(addr)
	conn.send(requests...)
	return conn.receive(false)
}

// learn updates the routes from a partition's calls, and reports whether all were answered.
func (c *client) learn(partition int, calls []check.Event) bool {
	for _, call := range calls {
		if call.Answered() {
			continue
		}
		if addr := movedTo(call.Reply); addr != "" {
			c.routes.actives[partition] = addr
		} else {
			c.w.sleep(c.w.config.Backoff)
			c.routes.refresh(call.Node)
		}
		return false
	}
	return true
}

// run never repeats a call, so each mark is sent once.
func (c *client) run() {
	defer c.hangUp()
	w := c.w
	c.routes.refresh("")
	for ; !w.stopping.Load(); w.sleep(w.config.Pause) {
		g := w.group(w.random(w.config.Groups))
		addr := c.routes.of(g.partition)
		if w.random(12) == 0 && slices.Contains(w.config.Families, Transactions) {
			c.learn(g.partition, c.watched(c.conn(addr), g))
			continue
		}
		batch := []request{c.request(g)}
		if w.random(3) == 0 {
			for range w.random(w.config.Pipeline) {
				// Mixing groups tests order across a partition, and replies across partitions.
				next := w.group(w.random(w.config.Groups))
				if w.random(2) == 0 || c.routes.actives[next.partition] != addr {
					next = g
				}
				batch = append(batch, c.request(next))
			}
		}
		c.learn(g.partition, c.exchange(addr, batch...)[:1])
	}
}

// watched reads a key under WATCH, dawdles, and then writes it.
func (c *client) watched(conn *conn, g *group) []check.Event {
	key := g.key(register)
	conn.send(plain("WATCH", key), plain("GET", key))
	if calls := conn.receive(false); !calls[0].Answered() || !calls[1].Answered() {
		conn.close()
		return calls
	}
	c.w.sleep(c.w.config.Pause)
	conn.send(c.transaction([]string{"SET", key, theMark}, []string{"INCR", g.key(counter)}))
	calls := conn.receive(false)
	if !calls[0].Answered() {
		conn.close() // it may still be watching
	}
	return calls
}

// staleBurst is how many calls a stale client sends before it reads a reply.
const staleBurst = 12

// runStale hunts stale reads. It keeps to routes that it learned long ago, and
// goes on sending without waiting for replies. So a node that was frozen or cut
// off finds reads in its socket that were sent after its successor's writes.
func (c *client) runStale() {
	defer c.hangUp()
	w := c.w
	for round := 0; !w.stopping.Load(); round++ {
		if round%4 == 0 {
			c.routes.refresh("")
		}
		lane := w.random(w.config.Groups)
		conn := c.conn(c.routes.of(w.lanes[lane]))
		for i := 0; i < staleBurst && !w.stopping.Load(); i++ {
			g := w.group(lane)
			if w.random(staleBurst) == 0 {
				conn.send(c.request(g))
			} else {
				conn.send(pick(w, w.readAll(g)))
			}
			w.sleep(w.config.Haste / 4)
		}
		conn.receive(true)
	}
}

// insist sends a partition fresh batches until one is wholly answered. If none
// is, it records that the cluster is stuck and returns nil.
func (c *client) insist(partition int, batch func() []request) []check.Event {
	w := c.w
	for deadline := w.host.Now().Add(w.config.Drain); ; {
		calls := c.exchange(cmp.Or(c.gateway, c.routes.of(partition)), batch()...)
		if c.learn(partition, calls) {
			c.routes.actives[partition] = calls[0].Node
			return calls
		}
		last := calls[len(calls)-1]
		if w.host.Now() > deadline {
			w.record.Stuck(fmt.Sprintf("partition %d did not answer %s within %v: %s gave %s",
				partition, last.Commands[0][0], w.config.Drain, last.Node, last.Outcome()))
			return nil
		}
		w.sleep(w.config.Backoff / 4) // nodes may point at each other
	}
}
