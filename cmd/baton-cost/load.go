package main

import (
	"fmt"
	"strconv"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

const consumers = 2

// load sends the on-sale and follows its changes. A wrong answer or a gap ends the run.
type load struct {
	*simhost.Process
	*onsale
	shape
	cluster *cluster
	actives []int

	toNodes, toGateway []*conn
	turn               int // the last of the gateway's connections to have had one
	unanswered         int
	writes             int // of sessions and carts, since the consumers began
	changes            [consumers]int
}

func newLoad(c *cluster, s shape) *load {
	return &load{Process: c.NewMachine("load").Boot(), onsale: newOnsale(), shape: s, cluster: c, actives: c.actives()}
}

// prepare is called as the gateway starts. It preloads a fixed time later, so that the counting always falls between two
// of the gateway's reports, which come each second.
func (l *load) prepare() {
	preloadAt := l.Now().Add(2 * time.Second)
	l.Sleep(500 * time.Millisecond)
	for _, m := range l.cluster.servers {
		l.toNodes = append(l.toNodes, l.dialClient(m.Name()+":7000"))
	}
	for range l.connections {
		l.toGateway = append(l.toGateway, l.dialClient(gatewayAddr))
	}
	l.Sleep(preloadAt.Sub(l.Now()))
	l.preload()
	opened := 0
	for consumer := range consumers {
		for place, m := range l.cluster.servers {
			l.Go(func() {
				c := l.dial(m.Name() + ":7000")
				l.openStreams(c, place)
				opened++
				l.follow(c, consumer)
			})
		}
	}
	l.await("the streams to open", func() bool { return opened == consumers*nodeCount })
	l.writes = 0
}

func (l *load) preload() {
	for i := range shoppers {
		for _, op := range []operation{write(&l.sessions[i], set(&l.sessions[i])), write(&l.carts[i], putCart(&l.carts[i]))} {
			l.queue(l.toActive(op), op)
		}
		if i%1024 == 0 || i == shoppers-1 {
			flush(l.toNodes)
			l.await("the preload's answers", func() bool { return l.unanswered == 0 })
		}
	}
}

func (l *load) toActive(op operation) *conn { return l.toNodes[l.actives[op.key.partition]] }

func (l *load) await(what string, done func() bool) {
	for began := l.Now(); !done(); l.Sleep(200 * time.Microsecond) {
		if l.Now().Sub(began) > 5*time.Second {
			panic("waited in vain for " + what)
		}
	}
}

// run keeps to its pace for some periods, and then waits for the last answers.
func (l *load) run(periods int) {
	began := l.Now()
	for i := range periods {
		l.sendPeriod()
		l.Sleep(max(began.Add(time.Duration(i+1)*l.period).Sub(l.Now()), 0))
	}
	l.await("the answers", func() bool { return l.unanswered == 0 })
}

// sendPeriod pauses each process until all of its input has come, as if it had been busy with the last period's.
func (l *load) sendPeriod() {
	if l.workers == 0 {
		for range l.operations {
			op := l.next()
			l.queue(l.toActive(op), op)
		}
		flush(l.toNodes)
		return
	}
	for range l.turns {
		l.turn = (l.turn + 1) % len(l.toGateway)
		for range l.operations / l.turns {
			l.queue(l.toGateway[l.turn], l.next())
		}
	}
	whilePaused([]*simhost.Machine{l.cluster.front}, func() {
		flush(l.toGateway)
		l.Sleep(2 * l.cluster.Delay)
	})
	whilePaused(l.cluster.servers, func() { l.Sleep(4 * l.cluster.Delay) })
}

func whilePaused(machines []*simhost.Machine, f func()) {
	for _, m := range machines {
		m.Process().Pause()
	}
	f()
	for _, m := range machines {
		m.Process().Resume()
	}
}

// sent is an operation that awaits its answer.
type sent struct {
	operation
	// A read must show a version in this range. Its end is 0 if later writes may pass the read.
	least, most int
}

func (l *load) queue(c *conn, op operation) {
	k, s := op.key, sent{operation: op, least: op.key.reached}
	if l.workers == 0 { // so all of a key's commands are on one connection
		s.least, s.most = k.version, k.version
	}
	if op.writes {
		if k.unanswered == 0 {
			k.overlapFrom = k.version
		}
		k.unanswered++
		l.writes++
	}
	for _, args := range op.commands {
		c.out.Strings(args...)
	}
	c.sent = append(c.sent, s)
	l.unanswered++
}

// dialClient returns a connection whose replies are checked as they come.
func (l *load) dialClient(addr string) *conn {
	c := l.dial(addr)
	c.call("SCRIPT", "LOAD", holdScript)
	l.Go(func() {
		for {
			l.hear(c)
		}
	})
	return c
}

func (l *load) hear(c *conn) {
	reply := c.reply()
	s := c.sent[0]
	for range len(s.commands) - 1 {
		reply = c.reply()
	}
	k := s.key
	if s.most == 0 {
		s.most = k.version
	}
	if version := versionIn(reply); s.reads && (version < s.least || version > s.most) {
		panic(fmt.Sprintf("%s shows version %d, and not one from %d to %d", k.name, version, s.least, s.most))
	}
	if s.writes {
		k.unanswered--
		k.reached = k.overlapFrom
	}
	c.sent = c.sent[1:]
	l.unanswered--
}

func (l *load) openStreams(c *conn, place int) {
	for p, active := range l.actives {
		if active == place {
			c.call("CHANGES.OPEN", strconv.Itoa(p), "NOW", "PACKED")
		}
	}
}

// follow checks that each partition's changes come with no gap.
func (l *load) follow(c *conn, consumer int) {
	last := map[string]int{}
	for {
		rest := c.call("CHANGES.READ", "BLOCK", "1000", "LINGER", "12") // as long as a busy node lingers
		next := func() (e resp.Element) {
			e, rest, _ = resp.CutElement(rest)
			return e
		}
		for range next().Len {
			next()
			partition, kind := string(next().Text), string(next().Text)
			next()
			seq, _ := strconv.Atoi(string(next().Text))
			changes := next().Len
			for range changes {
				next()
			}
			if before, known := last[partition]; kind != "changes" || known && before+changes != seq {
				panic(fmt.Sprintf("partition %s went from %d to %d by %d of %q", partition, before, seq, changes, kind))
			}
			last[partition] = seq
			l.changes[consumer] += changes
		}
	}
}

func (l *load) awaitConsumers() {
	for consumer := range consumers {
		l.await("a consumer to get every change", func() bool { return l.changes[consumer] >= l.writes })
	}
}
