package load

import (
	"math"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// redialPerNode keeps a loop to 2,000 dials a second, even if every node refuses.
const redialPerNode = int64(500 * time.Microsecond)

// lane is one loop's way to one node.
type lane struct {
	node    *node
	queue   queue
	idle    []*conn
	share   int // the connections that it should have
	conns   int // those that it has, or is dialing
	dialing int
	refused bool  // the last dial failed
	dialAt  int64 // when it last began to dial
}

type dialed struct {
	lane *lane
	conn host.Conn // nil if the dial failed
}

func (l *loop) lane(n *node) *lane {
	for n.id >= len(l.lanes) {
		l.lanes = append(l.lanes, nil)
	}
	if l.lanes[n.id] == nil {
		l.lanes[n.id] = &lane{node: n}
	}
	return l.lanes[n.id]
}

// reroute follows a change of the map: it shares the connections out by each
// node's part of the load, and moves the calls that wait.
func (l *loop) reroute() {
	weights, total := map[*lane]float64{}, 0.0
	for slot := 0; slot < Slots; {
		owner, weight := l.cluster.owner(slot), 0.0
		for ; slot < Slots && l.cluster.owner(slot) == owner; slot++ {
			if l.plan.Weights == nil || l.prober != nil {
				weight++
			} else {
				weight += l.plan.Weights[slot]
			}
		}
		weights[l.lane(owner)] += weight
		total += weight
	}
	shared := l.offset
	for _, ln := range l.lanes {
		if ln == nil {
			continue
		}
		before := shared
		shared += weights[ln] / total * float64(l.Connections)
		if ln.share = 0; weights[ln] > 0 {
			ln.share = max(1, int(math.Floor(shared)-math.Floor(before)))
		}
		waiting := ln.queue
		for ln.queue = (queue{}); waiting.len() > 0; {
			l.backlog--
			l.enqueue(waiting.pop())
		}
	}
}

// tend gives a lane its share of connections, and gives up on calls that have waited too long in it.
func (l *loop) tend(ln *lane, now int64) {
	want := max(ln.share, min(ln.queue.len(), 1))
	for ln.conns > want && len(ln.idle) > 0 && ln.idle[0].inFlight.len() == 0 {
		l.drop(ln.idle[0], "", now)
	}
	if want > 0 && (ln.refused || ln.dialing > 0 && now-ln.dialAt > silence) {
		l.cluster.doubt(ln.node)
	}
	if ln.refused {
		if ln.dialing > 0 || now-ln.dialAt < max(int64(pollInterval), int64(len(l.lanes))*redialPerNode) {
			want = 0
		}
		want = min(want, ln.conns+1) // one at a time, until it answers
	}
	for ; ln.conns < want; ln.conns++ {
		ln.dialing++
		ln.dialAt = now
		go l.dial(ln)
	}
	if l.isJob() && ln.refused && ln.conns == ln.dialing {
		l.fill(ln) // so that there is something to time out, if no node is left
	}
	if waiting := ln.queue.inOrder.all(); ln.conns == ln.dialing {
		// A closed loop's calls are due when they are sent, or would have been.
		for i := len(waiting) - 1; i >= 0; i-- {
			if waiting[i].due == 0 {
				waiting[i].due = now
			} else if !waiting[i].retried {
				break
			}
		}
	}
	for ln.queue.len() > 0 && l.late(ln.queue.oldest(), now) {
		l.backlog--
		l.countError("timeout")
		l.finish(ln.queue.pop(), false, now)
	}
}

func (l *loop) dial(ln *lane) {
	conn, err := l.cluster.dial(ln.node.addr, l.plan.Setup)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.ended:
		l.dialed = append(l.dialed, dialed{ln, conn})
		l.poller.Wake()
	case err == nil:
		conn.Close()
	}
}

// adopt takes over the connections that have been dialed.
func (l *loop) adopt(now int64) {
	l.mu.Lock()
	fresh := l.dialed
	l.dialed = nil
	l.mu.Unlock()
	for _, d := range fresh {
		ln := d.lane
		ln.dialing--
		if ln.refused = d.conn == nil || !l.attach(ln, d.conn, now); ln.refused {
			ln.conns--
			l.countError("connect")
		}
	}
}

func (l *loop) attach(ln *lane, fresh host.Conn, now int64) bool {
	if len(l.free) == 0 {
		l.free, l.conns = append(l.free, uint32(len(l.conns))), append(l.conns, nil)
	}
	token := l.free[len(l.free)-1]
	socket, err := l.poller.Attach(fresh, token)
	if err != nil {
		return false
	}
	c := &conn{lane: ln, socket: socket, token: token, heard: now}
	l.free, l.conns[token], ln.idle = l.free[:len(l.free)-1], c, append(ln.idle, c)
	l.open++
	l.stats.Connections = max(l.stats.Connections, l.open)
	return true
}

// detach closes c and forgets it.
func (l *loop) detach(c *conn) {
	c.socket.Close()
	l.conns[c.token], l.free = nil, append(l.free, c.token)
	c.lane.idle = slices.DeleteFunc(c.lane.idle, func(other *conn) bool { return other == c })
	c.lane.conns--
	l.open--
	if c.busy {
		l.busy--
	}
}

func (l *loop) close() {
	l.mu.Lock()
	l.ended = true
	l.mu.Unlock()
	l.adopt(Now())
	for _, c := range l.conns {
		if c != nil {
			c.socket.Close()
		}
	}
	l.poller.Close()
}
