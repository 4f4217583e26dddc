package partition

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/record"
)

// Table is a node's copies. It is safe for concurrent use.
//
// In a large cluster a node has a part in few of the partitions, so a copy is made only when a file, a peer or the map
// calls for it. Until then it would have known nothing but its entry in the map. So one that is made late starts from
// the latest entry, and behaves as if it had been there since boot.
type Table struct {
	env   *Env
	boot  host.Instant
	slots []atomic.Pointer[Copy]

	mu   rank.Mutex[rank.Leaf]
	made []*Copy // by partition; replaced, never changed
	// view is nil before the first map, and is set under mu. Each entry of it that holds the node has its copy.
	view atomic.Pointer[partmap.Map]
}

// NewTable returns the table of a node that has just booted.
func NewTable(env *Env, boot host.Instant) *Table {
	return &Table{env: env, boot: boot, slots: make([]atomic.Pointer[Copy], env.Settings.AllPartitions())}
}

// Partitions is the number of the cluster's partitions, those of all databases included.
func (t *Table) Partitions() int { return len(t.slots) }

// DataBytes is the memory that all the copies count towards the node's limit.
func (t *Table) DataBytes() int64 { return t.env.DataBytes() }

// Permit is the node's.
func (t *Table) Permit() *Permit { return &t.env.Permit }

// All returns the copies that have been made, in order. Do not change the list.
func (t *Table) All() []*Copy {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.made
}

// Get returns a partition's copy, and makes it if need be.
func (t *Table) Get(p record.PartitionID) *Copy {
	if c := t.slots[p].Load(); c != nil {
		return c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i, found := slices.BinarySearchFunc(t.made, p, func(c *Copy, p record.PartitionID) int { return cmp.Compare(c.id, p) })
	if !found {
		if i < len(t.made) { // copy the list, since callers of All may hold it; appending at the end cannot disturb them
			t.made = slices.Clip(t.made)
		}
		t.made = slices.Insert(t.made, i, t.blank(p, t.entry(p)))
		t.slots[p].Store(t.made[i])
	}
	return t.made[i]
}

// Find returns a partition's copy if it has been made, and else the verdict that it would give
// any command. So stray commands cannot fill the table.
func (t *Table) Find(p record.PartitionID) (*Copy, Verdict) {
	c, e := t.lookUp(p)
	if c != nil {
		return c, Verdict{}
	}
	return nil, t.env.refusal(e)
}

// Peek is Get for a caller that changes no copy but an active. If there is none, it gets a blank one that is not kept.
func (t *Table) Peek(p record.PartitionID) *Copy {
	c, e := t.lookUp(p)
	if c != nil {
		return c
	}
	return t.blank(p, e)
}

// lookUp returns a partition's copy, or else an entry that does not hold the node.
func (t *Table) lookUp(p record.PartitionID) (*Copy, *partmap.Entry) {
	if c := t.slots[p].Load(); c != nil {
		return c, nil
	}
	e := t.entry(p)
	return t.slots[p].Load(), e // again, since a map may have come between the two
}

func (t *Table) entry(p record.PartitionID) *partmap.Entry {
	if view := t.view.Load(); view != nil {
		return view.Entries[p]
	}
	return noEntry
}

func (t *Table) blank(p record.PartitionID, e *partmap.Entry) *Copy {
	c := New(t.env, p, t.boot)
	c.entry, c.seal = e, e.Epoch
	return c
}

// SealedPast returns the highest epoch that a copy has seen and the map has not reached, or 0.
func (t *Table) SealedPast(m *partmap.Map) (highest record.Epoch) {
	for _, c := range t.All() {
		c.lock()
		if c.seal > max(m.Entries[c.id].Epoch, m.LineEpoch) {
			highest = max(highest, c.seal)
		}
		c.unlock()
	}
	return highest
}

// opensEarlierLine reports that a message opens an epoch from before the map's line, which may be a higher one.
func (t *Table) opensEarlierLine(m *Message) bool {
	if !m.opens() {
		return false
	}
	view := t.view.Load()
	return view != nil && uint64(m.Index) < view.Line
}

// SetMap tells the copies a newer map, in which no entry differs from the last but the changed ones.
func (t *Table) SetMap(m *partmap.Map, changed []record.PartitionID, outlets Outlets, now host.Instant) {
	t.env.learn(m)
	t.putOffStreams(m, changed, now)
	for _, p := range changed {
		if m.Entries[p].Holds(t.env.Self.Node) {
			t.Get(p)
		}
	}
	t.mu.Lock()
	t.view.Store(m)
	t.mu.Unlock()
	for database, is := range m.Databases {
		if c := t.slots[m.PartitionOfDatabase(database)].Load(); c != nil && is.GivenUp != 0 {
			c.giveUp(is.GivenUp, now)
		}
	}
	for _, p := range changed {
		if c := t.slots[p].Load(); c != nil {
			c.SetEntry(m.Entries[p], outlets, now)
		}
	}
}
