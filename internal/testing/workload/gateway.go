package workload

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/testing/check"
)

func (w *Workload) startGatewayClients() {
	for i := range w.config.GatewayClients * len(w.config.Gateways) {
		c := w.newClient(fmt.Sprint("app", i), patience)
		c.gateway = w.config.Gateways[i%len(w.config.Gateways)]
		w.clients.start(c.runThroughGateway)
	}
	for i, addr := range w.config.Gateways {
		poller := w.newClient(fmt.Sprint("poller", i), patience)
		poller.gateway = addr
		w.clients.start(poller.runPoller)
		if w.config.Crossings {
			c := w.newClient(fmt.Sprint("bundler", i), patience)
			c.gateway = addr
			w.clients.start(c.runBundler)
			for j := range rushers {
				c := w.newClient(fmt.Sprint("rusher", i*rushers+j), patience)
				c.gateway = addr
				w.clients.start(c.runRusher)
			}
		}
		if w.config.Sweeps {
			c := w.newClient(fmt.Sprint("sweeper", i), patience)
			c.gateway = addr
			w.clients.start(c.runSweeper)
		}
		if w.config.Bulky {
			c := w.newClient(fmt.Sprint("bulky", i), patience)
			c.gateway = addr
			w.clients.start(c.runBulky)
		}
		if slices.Contains(w.config.Families, Blocking) {
			c := w.newClient(fmt.Sprint("worker", i), workerBlock+patience)
			c.gateway = addr
			w.clients.start(c.runWorker)
		}
	}
	if len(w.config.Gateways) > 0 {
		w.clients.start(w.newClient("scanner", patience).runScans)
	}
}

// runThroughGateway is an application. It keeps its connection through errors, so that later calls follow a write in doubt.
func (c *client) runThroughGateway() {
	defer c.hangUp()
	w := c.w
	for ; !w.stopping.Load(); w.sleep(w.config.Pause) {
		conn, g := c.gatewayConn(), w.group(w.random(w.config.Groups))
		switch luck := w.random(32); {
		case conn.err != nil:
			w.sleep(w.config.Backoff)
		case w.config.Crossings && w.random(12) == 0:
			c.watchedAcross(conn, g)
		case luck < 3 && slices.Contains(w.config.Families, Transactions):
			c.watched(conn, g)
		case luck == 3: // it hangs up with its calls on their way
			conn.send(c.mixedBatch(g)...)
			w.sleep(w.config.Haste >> w.random(12))
			conn.close()
			conn.receive(true)
		case luck < 8: // it sends more without waiting
			for range 1 + w.random(w.config.Pipeline) {
				conn.send(c.mixedRequest(g))
				w.sleep(w.config.Pause / 2)
			}
			conn.receive(true)
		case luck < 11: // it mixes reads and writes on a hot tag, which makes the gateway number some reads
			var batch []request
			for range w.config.Pipeline {
				batch = append(batch, c.request(g), pick(w, w.readAll(g)), pick(w, w.readAll(g)))
			}
			conn.send(batch...)
			conn.receive(false)
		case luck < 15:
			conn.send(c.sameReads()...)
			conn.receive(false)
		default:
			conn.send(c.mixedBatch(g)...)
			conn.receive(false)
		}
	}
}

// sameReads repeats the two reads that every client favours, with a few writes between, so that a gateway shares some.
func (c *client) sameReads() (batch []request) {
	w, g := c.w, c.w.group(0)
	for range 1 + w.random(2*w.config.Pipeline) {
		batch = append(batch, plain("GET", g.key(pick(w, []string{counter, counter, register}))))
		if w.random(4) == 0 {
			batch = append(batch, plain("INCR", g.key(counter)))
		}
	}
	return batch
}

// runPoller hunts replies that are older than their reads. It reads a counter through its gateway, raises it on the node
// itself, and reads it again, without waiting for the first reply. If that is held up, it must not serve for both.
func (c *client) runPoller() {
	defer c.hangUp()
	w := c.w
	c.routes.refresh("")
	for ; !w.stopping.Load(); w.sleep(2 * w.config.Pause) {
		conn, g := c.conn(c.gateway), w.group(w.random(w.config.Groups))
		conn.send(plain("GET", g.key(counter)))
		w.sleep(w.config.Pause / 8) // so that the node mostly runs the read first
		raised := c.exchange(c.routes.of(g.partition), plain("INCR", g.key(counter)))
		w.host.Sleep(time.Microsecond) // calls that touch in simulated time count as concurrent
		conn.send(plain("GET", g.key(counter)))
		conn.receive(true)
		c.learn(g.partition, raised)
	}
}

// workerBlock is long enough to show a waiter that has been forgotten.
const workerBlock = 5 * time.Second

// runWorker takes jobs from a list, as a job queue's worker does.
func (c *client) runWorker() {
	defer c.hangUp()
	for w := c.w; !w.stopping.Load(); w.sleep(w.config.Pause) {
		c.conn(c.gateway).call("BLPOP", w.group(0).key(list), fmt.Sprint(workerBlock.Seconds()))
	}
}

// gatewayConn returns a connection that has loaded the scripts, unless it is broken.
func (c *client) gatewayConn() *conn {
	conn := c.conn(c.gateway)
	if !conn.loaded {
		for _, source := range check.Scripts() {
			if conn.unrecorded("SCRIPT", "LOAD", source) != check.ScriptHash(source) {
				conn.close()
			}
		}
		conn.loaded = true
	}
	return conn
}

// mixedBatch keeps mostly to one group, so that its reads and writes meet.
func (c *client) mixedBatch(g *group) []request {
	w := c.w
	batch := []request{c.mixedRequest(g)}
	for range w.random(2) * w.random(2*w.config.Pipeline) {
		batch = append(batch, c.mixedRequest(pick(w, []*group{g, g, w.group(w.random(w.config.Groups))})))
	}
	return batch
}

// mixedRequest adds what only a gateway allows: keys of many slots, and a script's hash with no fear of NOSCRIPT.
func (c *client) mixedRequest(g *group) request {
	w := c.w
	if w.config.Crossings && w.random(4) == 0 {
		return c.crossing(g)
	}
	switch w.random(8) {
	case 0:
		return c.acrossSlots()
	case 1, 2:
		return pick(w, w.readAll(g))
	}
	r := c.request(g)
	if args := r.commands[0]; args[0] == "EVAL" && w.random(4) > 0 {
		args[0], args[1] = "EVALSHA", check.ScriptHash(args[1])
	}
	return r
}

// acrossSlots names a key or two in each of a few groups. An MSET has one mark for each group.
// Above database 0 it names just one group, whose keys are in different slots, and which the checker judges as a whole.
func (c *client) acrossSlots() request {
	w := c.w
	args := []string{pick(w, []string{"MGET", "MGET", "MSET", "MSET", "DEL", "EXISTS"})}
	first := w.random(w.config.Groups)
	for lane := range min(2+w.random(2), w.config.Groups) {
		g := w.group((first + lane) % w.config.Groups)
		if lane > 0 && w.databaseOf(g.partition)+w.databaseOf(w.lanes[first]) != 0 {
			break
		}
		mark := c.marked(theMark).mark
		for _, prefix := range []string{register, text}[w.random(2):] {
			if args = append(args, g.key(prefix)); args[0] == "MSET" {
				args = append(args, mark)
			}
		}
	}
	return plain(args...)
}

// runScans lists the counters again and again, in small steps, each through any gateway.
func (c *client) runScans() {
	defer c.hangUp()
	w := c.w
	patterns := []string{counter + "{" + w.tagStem(0) + "*"}
	for _, database := range w.config.databases() {
		patterns = append(patterns, counter+w.tagStem(database)+"*")
	}
	pattern, sweeps := "", 0
	for cursor := "0"; !w.stopping.Load(); w.sleep(w.config.Pause / 2) {
		conn := c.conn(pick(w, w.config.Gateways))
		if cursor == "0" {
			pattern, sweeps = patterns[sweeps%len(patterns)], sweeps+1
		}
		if cursor == "0" && w.random(4) == 0 {
			conn.call("KEYS", pattern)
			continue
		}
		// The keys grow in number as the run goes on, and so must the steps.
		step := 1 + w.random(4*w.groupsSoFar()+1)
		if reply, _ := conn.call("SCAN", cursor, "MATCH", pattern, "COUNT", strconv.Itoa(step)).Reply.([]any); len(reply) == 2 {
			cursor, _ = reply[0].(string)
		}
	}
}

func (w *Workload) groupsSoFar() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.groups)
}

// tryGateways reports whether each gateway writes to each partition of the healed cluster.
func (w *Workload) tryGateways() bool {
	for i, addr := range w.config.Gateways {
		c := w.newClient(fmt.Sprint("final", i), patience)
		defer c.hangUp()
		c.gateway = addr
		for lane := range w.config.Groups {
			if !c.writeLast(lane) {
				return false
			}
		}
	}
	return true
}
