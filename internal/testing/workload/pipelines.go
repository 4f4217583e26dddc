package workload

import (
	"fmt"
	"time"
)

// Pipelines is a dense load of plain commands, each on one key, through the gateways. The other clients send so few
// that a link seldom has two in one turn, and so they miss whatever a node or gateway does for a whole batch.
type Pipelines struct {
	Clients int           // on each gateway but the last
	Depth   int           // the most commands in a batch; at least 4
	Pause   time.Duration // a client's mean wait between batches
	Lasts   time.Duration // after which they stop, so that a long run stays quick
}

var plainFamilies = []Family{Strings, Strings, Hashes, Deadlines}

// startPipelines leaves the last gateway to readers, one for each lane. A read that waits behind its own gateway's write, or
// its own client's call to another partition, would hide a node that answers reads too soon.
func (w *Workload) startPipelines() {
	p, gateways := w.config.Pipelines, w.config.Gateways
	if p.Clients == 0 {
		return
	}
	start := func(name, gateway string, depth int, next func(*client) request) {
		c := w.newClient(name, patience)
		c.gateway = gateway
		w.clients.start(func() { c.runPipelines(depth, next) })
	}
	last := len(gateways) - 1
	for i := range p.Clients * last {
		start(fmt.Sprint("pipeline", i), gateways[i%last], p.Depth, (*client).mostlyPlain)
	}
	for lane := range w.config.Groups {
		start(fmt.Sprint("reader", lane), gateways[last], p.Depth/4, func(*client) request { return pick(w, w.readAll(w.group(lane))) })
	}
}

func (c *client) runPipelines(depth int, next func(*client) request) {
	defer c.hangUp()
	w, p := c.w, c.w.config.Pipelines
	for until := w.host.Now().Add(p.Lasts); !w.stopping.Load() && w.host.Now() < until; w.sleep(p.Pause) {
		conn := c.gatewayConn()
		if conn.err != nil {
			w.sleep(w.config.Backoff)
			continue
		}
		batch := make([]request, 1+w.random(depth))
		for i := range batch {
			batch[i] = next(c)
		}
		conn.send(batch...)
		conn.receive(false)
	}
}

// mostlyPlain favours the first lanes. It mixes in a few other requests, so that plain ones meet them on a link.
func (c *client) mostlyPlain() request {
	w := c.w
	g := w.group(w.random(1 + w.random(w.config.Groups)))
	if w.random(32) == 0 {
		return c.mixedRequest(g)
	}
	return g.remember(w, c.marked(c.command(g, pick(w, plainFamilies))...))
}
