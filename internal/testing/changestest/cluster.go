// Package changestest is a fake cluster for the consumer package's tests. It speaks the stream commands over
// loopback, keeps everything in memory, and makes on demand the failovers, rollbacks and trims that
// a real cluster makes rarely. It trusts its clients' syntax.
package changestest

import (
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/baton/changes"
)

// Options shapes a Cluster.
type Options struct {
	Nodes, Partitions int
	Password          string
	TLS               *tls.Config
}

// A Cluster is a set of fake nodes. Partition p starts on node p mod Nodes.
type Cluster struct {
	opts        Options
	id, history changes.ID
	addrs       []string
	workers     sync.WaitGroup

	mu                   sync.Mutex
	changed              sync.Cond
	nodes                []*node
	partitions           []*partition
	members              map[string]map[string]time.Time // name → member → end of life
	tokens               uint64
	calls                map[string]int
	version, activesSent int
	streaming            int
	membersHidden        bool
}

type node struct {
	listener        net.Listener
	conns           map[net.Conn]bool
	frozen          bool
	dead            bool
	shunned         string        // a user
	delay           time.Duration // of each answer to an OPEN
	oldMap          []entry       // what it believes, if it is behind
	readDelay       time.Duration // of each batch that has events
	wrongTo, wrongs int           // see Misdirect
}

// An entry is a partition's line in the map.
type entry struct{ active, version int }

type partition struct {
	entry
	epoch   int
	log     []changes.Fork
	changes []changes.Change
	trimmed uint64
	named   map[string]*named
	loss    changes.ID // the branch that followed the last Rewind
}

type named struct {
	delivered bool // it has committed more than its start
	token     uint64
	position  *changes.Fork
	rewound   bool
}

// New starts a cluster that stops with the test.
func New(t testing.TB, opts Options) *Cluster {
	c := &Cluster{opts: opts, id: changes.ID(rand.Uint64()), history: changes.ID(rand.Uint64()), members: map[string]map[string]time.Time{}, calls: map[string]int{}, version: 1}
	c.changed.L = &c.mu
	for p := range opts.Partitions {
		c.partitions = append(c.partitions, &partition{entry: entry{p % opts.Nodes, 1}, named: map[string]*named{}})
		c.partitions[p].branch()
	}
	t.Cleanup(func() {
		for i := range c.nodes {
			c.Kill(i)
		}
		c.workers.Wait()
	})
	for range opts.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		c.nodes = append(c.nodes, &node{listener: listener, conns: map[net.Conn]bool{}})
		c.addrs = append(c.addrs, listener.Addr().String())
	}
	for i := range c.nodes {
		c.workers.Go(func() { c.accept(i) })
	}
	return c
}

// Addrs returns the nodes' addresses.
func (c *Cluster) Addrs() []string { return slices.Clone(c.addrs) }

func (c *Cluster) update(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	c.changed.Broadcast()
}

// Write saves one transaction. It numbers the changes that have no Seq, so a test can fake a gap.
func (c *Cluster) Write(partition int, transaction ...changes.Change) {
	c.update(func() {
		p := c.partitions[partition]
		for i, change := range transaction {
			if change.Seq == 0 {
				change.Seq = p.saved() + 1
			}
			change.Last = i == len(transaction)-1
			p.changes = append(p.changes, change)
		}
	})
}

// Put returns a change that sets a string.
func Put(key, value string) changes.Change {
	return changes.Change{Op: changes.OpPut, Type: changes.TypeString, Key: []byte(key), Value: []byte(value)}
}

// Move starts a new epoch of the partition on the node.
func (c *Cluster) Move(partition, node int) {
	c.update(func() {
		c.version++
		c.partitions[partition].entry = entry{node, c.version}
		c.partitions[partition].branch()
	})
}

// Rewind loses the changes after seq and the branches they made, as a restore does.
func (c *Cluster) Rewind(partition int, seq uint64) {
	c.update(func() {
		p := c.partitions[partition]
		p.changes, p.trimmed = p.changes[:seq:seq], min(p.trimmed, seq)
		p.log = slices.DeleteFunc(p.log, func(f changes.Fork) bool { return f.Seq > seq })
		p.branch()
		p.loss = p.log[len(p.log)-1].Branch
		for _, n := range p.named {
			if n.rewound, n.token = true, 0; n.delivered || n.position != nil && n.position.Seq > seq {
				n.position = &changes.Fork{Branch: p.log[0].Branch}
			}
		}
	})
}

// Reset leaves a name as a snapshot does that no commit has followed.
func (c *Cluster) Reset(partition int, name string) {
	c.update(func() {
		p := c.partitions[partition]
		n := p.name(name)
		n.rewound, n.position = true, &changes.Fork{Branch: p.log[0].Branch}
	})
}

// Lose starts a partition empty, with a log that has none of its branches.
func (c *Cluster) Lose(partition int) {
	c.Rewind(partition, 0)
	c.update(func() {
		p := c.partitions[partition]
		p.log = p.log[len(p.log)-1:]
	})
}

// SetPassword replaces the password, for connections that have yet to log in.
func (c *Cluster) SetPassword(password string) {
	c.update(func() { c.opts.Password = password })
}

// Shun makes the node hang up on a user, as if it were cut off from that user's machine.
func (c *Cluster) Shun(node int, user string) {
	c.update(func() { c.nodes[node].shunned = user })
}

// Trim drops the partition's history so far, and keeps its keys.
func (c *Cluster) Trim(partition int) {
	c.update(func() { c.partitions[partition].trimmed = c.partitions[partition].saved() })
}

// Freeze makes the node keep its sockets open and answer nothing, or undoes that.
func (c *Cluster) Freeze(node int, frozen bool) {
	c.update(func() { c.nodes[node].frozen = frozen })
}

// DelayOpens makes the node take so long over each CHANGES.OPEN, as when it parks them.
func (c *Cluster) DelayOpens(node int, d time.Duration) {
	c.update(func() { c.nodes[node].delay = d })
}

// DelayBatches makes the node take so long over each CHANGES.READ that has events.
func (c *Cluster) DelayBatches(node int, d time.Duration) {
	c.update(func() { c.nodes[node].readDelay = d })
}

// HideMembers makes CHANGES.MEMBERS answer null, as a new active does, or undoes that.
func (c *Cluster) HideMembers(hidden bool) {
	c.update(func() { c.membersHidden = hidden })
}

// KeepOldMap makes the node describe the present map from now on, and push nothing.
func (c *Cluster) KeepOldMap(node int) {
	c.update(func() { c.nodes[node].oldMap = c.entries() })
}

// Misdirect makes the node answer so many requests for partitions with MOVED to another, as one that is behind does.
func (c *Cluster) Misdirect(node, to, requests int) {
	c.update(func() { c.nodes[node].wrongTo, c.nodes[node].wrongs = to, requests })
}

// Replace gives the cluster another history, as if it had been created anew at the same addresses.
func (c *Cluster) Replace() {
	c.update(func() { c.id, c.history = c.id+1, c.history+1 })
	for node := range c.nodes {
		c.Disconnect(node)
	}
}

// Restore gives the cluster another id and the history of the original, as if it had been restored from that.
func (c *Cluster) Restore(original *Cluster) {
	c.update(func() { c.id, c.history = c.id+1, original.history })
	for node := range c.nodes {
		c.Disconnect(node)
	}
}

// RestoreData is Restore with a copy of the original's changes.
func (c *Cluster) RestoreData(original *Cluster) {
	c.Restore(original)
	for i, p := range c.partitions {
		var from partition
		original.update(func() { from = *original.partitions[i] })
		c.update(func() {
			p.epoch, p.log, p.changes, p.loss = from.epoch, slices.Clone(from.log), slices.Clone(from.changes), from.loss
		})
	}
}

// ID returns the cluster's id.
func (c *Cluster) ID() (id string) {
	c.update(func() { id = c.id.String() })
	return id
}

// Disconnect closes the node's connections.
func (c *Cluster) Disconnect(node int) {
	c.update(func() {
		for conn := range c.nodes[node].conns {
			conn.Close()
		}
	})
}

// Kill stops the node for good. Its partitions wait for Move.
func (c *Cluster) Kill(node int) {
	c.update(func() {
		c.nodes[node].dead = true
		c.nodes[node].listener.Close()
	})
	c.Disconnect(node)
}

// Calls counts the commands of this name, such as "CHANGES.READ", that nodes have run.
func (c *Cluster) Calls(command string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[command]
}

// Streaming counts the times that a connection without streams has opened one.
func (c *Cluster) Streaming() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streaming
}

// ActivesSent counts the partitions that the nodes have named in their news of the map.
func (c *Cluster) ActivesSent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.activesSent
}

func (c *Cluster) entries() (entries []entry) {
	for _, p := range c.partitions {
		entries = append(entries, p.entry)
	}
	return entries
}

func (p *partition) saved() uint64 { return uint64(len(p.changes)) }

func (p *partition) branch() {
	p.epoch++
	p.log = append(p.log, changes.Fork{Branch: changes.ID(p.epoch)<<32 | changes.ID(rand.Uint32()), Seq: p.saved()})
}

// branchOf returns the branch that made change seq, or none for 0.
func (p *partition) branchOf(seq uint64) changes.ID {
	if seq == 0 {
		return 0
	}
	later := slices.IndexFunc(p.log, func(f changes.Fork) bool { return f.Seq >= seq })
	if later < 0 {
		later = len(p.log)
	}
	return p.log[later-1].Branch
}

// agreed returns the last sequence that the partition shares with a consumer's history.
func (p *partition) agreed(at changes.Fork, known []changes.Fork) uint64 {
	seq := at.Seq
	for _, theirs := range slices.Backward(append(known, at)) {
		if i := slices.IndexFunc(p.log, func(f changes.Fork) bool { return f.Branch == theirs.Branch }); i >= 0 {
			if i+1 < len(p.log) {
				return min(seq, p.log[i+1].Seq)
			}
			return min(seq, p.saved())
		}
		seq = min(seq, theirs.Seq)
	}
	return 0
}

// snapshot returns each key's last put, and the patches since.
func (p *partition) snapshot() (all []changes.Change) {
	keys := map[string][]changes.Change{}
	for _, change := range p.changes {
		change.Seq = 0
		switch key := string(change.Key); change.Op {
		case changes.OpPut:
			keys[key] = []changes.Change{change}
		case changes.OpPatch:
			keys[key] = append(keys[key], change)
		case changes.OpTouch:
			keys[key][0].DeadlineMs = change.DeadlineMs
		case changes.OpClear:
			clear(keys)
		default:
			delete(keys, key)
		}
	}
	for _, steps := range keys {
		all = append(all, steps...)
	}
	return all
}
