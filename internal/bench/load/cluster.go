package load

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/host"
)

// Slots is the number of hash slots.
const Slots = 16384

const (
	silence      = int64(50 * time.Millisecond) // a node that says nothing for this long is in doubt
	pollInterval = 20 * time.Millisecond
	// pollPerRun spaces out polls for a large map, which would otherwise keep slow nodes slow.
	pollPerRun   = 10 * time.Microsecond
	calmInterval = int64(5 * time.Second)        // between polls while nothing is in doubt
	pingInterval = int64(200 * time.Millisecond) // between pings of a node in doubt that answers them
)

var epoch = time.Now()

// Now reads the monotonic clock that all times in a run come from, in nanoseconds.
func Now() int64 { return int64(time.Since(epoch)) + 1 }

type node struct {
	id      int
	addr    string
	doubted atomic.Bool

	// Cluster.mu guards these.
	asking bool
	asked  int64     // when it was last asked anything
	failed bool      // that ended without an answer
	conn   host.Conn // for asking
}

func (n *node) down(now int64) bool { return n.failed || n.asking && now-n.asked > silence }

// Cluster keeps the map from slots to nodes fresh.
//
// While any node is in doubt it asks the next node for the map every 20 ms. Each
// question has its own goroutine and a node has at most one outstanding, so a
// frozen node holds nothing up. CLUSTER SLOTS carries no version, and a node that
// lags could send slots back to the one that failed; so no slot moves to a node
// that is not answering.
type Cluster struct {
	target  Target
	host    host.Host
	owners  [Slots]atomic.Pointer[node]
	changes atomic.Int64 // counts changes to owners
	alarm   chan struct{}
	stop    chan struct{}

	mu      sync.Mutex
	nodes   []*node
	byAddr  map[string]*node
	turn    int
	runs    int   // of slots, in the last map
	learned int64 // when the newest news in owners was asked for
	closed  bool
}

// Connect fetches the map from the first of the target's addresses that has it.
func Connect(target Target) (*Cluster, error) {
	h, err := target.network()
	if err != nil {
		return nil, err
	}
	c := &Cluster{target: target, host: h, byAddr: map[string]*node{}, alarm: make(chan struct{}, 1), stop: make(chan struct{})}
	errs := []error{errors.New("no node gave a whole map")}
	for _, addr := range target.Addrs {
		reply, err := c.call(addr, "CLUSTER", "SLOTS")
		if err == nil {
			err = c.learn(addr, reply, Now())
		}
		for slot := 0; err == nil && slot < Slots; slot++ {
			if c.owner(slot) == nil {
				err = fmt.Errorf("no node serves slot %d", slot)
			}
		}
		if err == nil {
			go c.watch()
			return c, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", addr, err))
	}
	return nil, errors.Join(errs...)
}

// Close stops refreshing the map.
func (c *Cluster) Close() {
	close(c.stop)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, n := range c.nodes {
		if n.conn != nil {
			n.conn.Close()
		}
	}
}

// Ask sends one command to any node that can be reached.
func (c *Cluster) Ask(words ...string) (reply Reply, err error) {
	for _, addr := range c.target.Addrs {
		var refusal *ReplyError
		if reply, err = c.call(addr, words...); err == nil || errors.As(err, &refusal) {
			break
		}
	}
	return reply, err
}

// Nodes counts the nodes that own slots with some weight, or any slots if weights is nil.
func (c *Cluster) Nodes(weights []float64) int {
	owners := map[*node]bool{}
	for slot := range Slots {
		if weights == nil || weights[slot] > 0 {
			owners[c.owner(slot)] = true
		}
	}
	return len(owners)
}

func (c *Cluster) call(addr string, words ...string) (Reply, error) {
	conn, err := c.dial(addr, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return roundTrip(conn, words...)
}

func (c *Cluster) owner(slot int) *node { return c.owners[slot].Load() }

// doubt asks for a fresh map because of something that n did or failed to do.
func (c *Cluster) doubt(n *node) {
	n.doubted.Store(true)
	select {
	case c.alarm <- struct{}{}:
	default:
	}
}

// redirect follows "MOVED slot address", which from sent.
func (c *Cluster) redirect(from *node, text string) {
	c.doubt(from)
	words := strings.Fields(text)
	if len(words) != 3 {
		return
	}
	slot, err := strconv.Atoi(words[1])
	colon := strings.LastIndexByte(words[2], ':')
	if err != nil || slot < 0 || slot >= Slots || colon < 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owner(slot) == from {
		c.assign(slot, slot, c.node(from.addr, words[2][:colon], words[2][colon+1:]))
	}
}

func (c *Cluster) watch() {
	for {
		select {
		case <-c.stop:
			return
		case <-c.alarm:
		case <-time.After(time.Duration(calmInterval)):
		}
		time.Sleep(c.poll())
	}
}

// poll asks its questions, and returns how long to wait before the next.
func (c *Cluster) poll() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := Now()
	for range c.nodes {
		c.turn++
		if n := c.nodes[c.turn%len(c.nodes)]; !n.asking && !n.failed {
			c.ask(n, now, "CLUSTER", "SLOTS")
			break
		}
	}
	for _, n := range c.nodes {
		if !n.asking && (n.failed || now-n.asked > pingInterval && n.doubted.Swap(false)) {
			c.ask(n, now, "PING")
		}
	}
	return max(pollInterval, time.Duration(c.runs)*pollPerRun)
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
		if err == nil && words[0] == "CLUSTER" {
			err = c.learn(n.addr, reply, now)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		n.asking, n.failed, n.conn = false, err != nil, conn
		if conn != nil && (err != nil || c.closed) {
			conn.Close()
			n.conn = nil
		}
	}()
}

var errBadMap = errors.New("malformed CLUSTER SLOTS reply")

// learn applies a CLUSTER SLOTS reply, unless one that was asked for later has been applied.
func (c *Cluster) learn(from string, reply Reply, asked int64) error {
	runs := reply.parts()
	c.mu.Lock()
	defer c.mu.Unlock()
	if asked < c.learned {
		return nil
	}
	c.learned, c.runs = asked, len(runs)
	for _, run := range runs {
		fields := run.parts()
		if len(fields) < 3 {
			return errBadMap
		}
		first, err1 := strconv.Atoi(string(fields[0][0].Text))
		last, err2 := strconv.Atoi(string(fields[1][0].Text))
		if err1 != nil || err2 != nil || first < 0 || last >= Slots {
			return errBadMap
		}
		for i, holder := range fields[2:] {
			if len(holder) < 3 {
				return errBadMap
			}
			if n := c.node(from, string(holder[1].Text), string(holder[2].Text)); i == 0 {
				c.assign(first, last, n)
			}
		}
	}
	return nil
}

// node returns the node at an address that from gave. An empty host means from's own.
func (c *Cluster) node(from, name, port string) *node {
	if name == "" {
		name, _, _ = net.SplitHostPort(from)
	}
	addr := net.JoinHostPort(strings.Trim(name, "[]"), port)
	n := c.byAddr[addr]
	if n == nil {
		n = &node{id: len(c.nodes), addr: addr}
		c.nodes, c.byAddr[addr] = append(c.nodes, n), n
	}
	return n
}

func (c *Cluster) assign(first, last int, n *node) {
	for slot := first; slot <= last; slot++ {
		if c.owner(slot) == n {
			continue
		}
		if n.down(Now()) {
			c.doubt(n) // so that it is pinged, and the map asked for again
			return
		}
		c.owners[slot].Store(n)
		c.changes.Add(1)
	}
}
