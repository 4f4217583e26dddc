package load

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// Slots is the number of hash slots.
const Slots = 16384

const (
	// shortSilence is how long a node that has lost a slot is given to answer for it, as it does after a handover.
	shortSilence = int64(10 * time.Millisecond)
	silence      = int64(20 * time.Millisecond) // a node that says nothing for this long is in doubt
	// longSilence is more than a live node takes to answer anything.
	longSilence = int64(5 * time.Second)
)

var epoch = time.Now()

// Now reads the monotonic clock that all times in a run come from, in nanoseconds.
func Now() int64 { return int64(time.Since(epoch)) + 1 }

type node struct {
	id                  int
	addr                string
	doubted, longSilent atomic.Bool
	subscribed          atomic.Bool
	answered            atomic.Int64 // when it last answered its monitor
	monitor
}

// Cluster keeps the map from slots to nodes fresh. Baton pushes what has changed, after CLUSTER FOLLOW.
// While a node is in doubt it is also asked, with CLUSTER ACTIVES, and any other server for CLUSTER SLOTS.
type Cluster struct {
	target  Target
	host    host.Host
	owners  [Slots]atomic.Pointer[node]
	changes atomic.Int64 // counts changes to owners
	pushing atomic.Int32 // nodes that push the map
	alarm   chan struct{}
	stop    chan struct{}

	mu     sync.Mutex
	nodes  []*node
	byAddr map[string]*node
	turn   int // to be pinged
	closed bool
	moves  []int64 // when slots last changed owners

	version    int
	id         string        // of the cluster that gave the first map
	actives    []*node       // by slot, as in that version; nil without CLUSTER ACTIVES
	redirected map[int]int64 // the slots whose owner is from a MOVED, and when that came
	runs       int           // of slots, in the last CLUSTER SLOTS

	// When the map was asked for: last, first since an answer came (or 0), and last with an answer.
	lastAsked, waiting, learned int64
	took                        int64 // that answer
}

// Connect fetches the map from the first of the target's addresses that has it.
func Connect(target Target) (*Cluster, error) {
	h, err := target.network()
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		target: target, host: h, byAddr: map[string]*node{}, redirected: map[int]int64{},
		alarm: make(chan struct{}, 1), stop: make(chan struct{}),
	}
	if target.Through != "" {
		return c, c.assignAll(target.Through)
	}
	errs := []error{errors.New("no node gave a whole map")}
	for _, addr := range target.Addrs {
		if err = c.fetch(addr); err == nil {
			for i := 0; i < subscriptions && c.actives != nil; i++ {
				go c.subscribe()
			}
			go c.watch()
			return c, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", addr, err))
	}
	return nil, errors.Join(errs...)
}

func (c *Cluster) assignAll(addr string) error {
	n := c.nodeAt(addr, addr)
	if n == nil {
		return fmt.Errorf("the address %q has no port", addr)
	}
	for slot := range Slots {
		c.owners[slot].Store(n)
	}
	c.changes.Add(1)
	return nil
}

func (c *Cluster) fetch(addr string) error {
	c.version, c.actives = 0, make([]*node, Slots)
	reply, err := c.call(addr, c.question()...)
	if refusal, ok := errors.AsType[*ReplyError](err); ok && refusal.Command == "CLUSTER" && !strings.HasPrefix(refusal.Text, "CLUSTERDOWN") {
		c.actives = nil
		reply, err = c.call(addr, c.question()...)
	}
	if err == nil {
		err = c.learn(addr, reply, Now())
	}
	for slot := 0; err == nil && slot < Slots; slot++ {
		if c.owner(slot) == nil {
			err = fmt.Errorf("no node serves slot %d", slot)
		}
	}
	return err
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

// Moves returns the last few times at which slots changed owners, at least a Step apart.
func (c *Cluster) Moves() []int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.moves)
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

// nodeAt is node for an address in one piece, which may lack IPv6's brackets. It returns nil if there is no port.
func (c *Cluster) nodeAt(from, addr string) *node {
	colon := strings.LastIndexByte(addr, ':')
	if colon < 0 {
		return nil
	}
	return c.node(from, addr[:colon], addr[colon+1:])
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
