package partmap

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

// Group is the changes of a command that give several partitions the same roles. A failure among four nodes changes
// 768 partitions in a dozen ways, so its command is that much quicker to encode, send, sync and decode.
type Group struct {
	_          struct{} `cbor:",toarray"`
	Entry      Entry
	Partitions []record.PartitionID
}

// Grouped returns the same command with Groups in place of Changes.
func (c *Command) Grouped() *Command {
	grouped, led := *c, map[Member][]int{} // the groups of each active
	grouped.Changes = nil
	seen := make(map[record.PartitionID]bool, len(c.Changes))
	for _, change := range c.Changes {
		if seen[change.Partition] { // so their order matters
			return c
		}
		seen[change.Partition] = true
		e := &change.Entry
		known := led[e.Active]
		i := slices.IndexFunc(known, func(g int) bool { return grouped.Groups[g].Entry.hasRolesOf(e) })
		if i < 0 {
			i, known = len(known), append(known, len(grouped.Groups))
			led[e.Active], grouped.Groups = known, append(grouped.Groups, Group{Entry: *e})
		}
		g := &grouped.Groups[known[i]]
		g.Partitions = append(g.Partitions, change.Partition)
	}
	return &grouped
}

func (e *Entry) hasRolesOf(other *Entry) bool {
	return e.Cause == other.Cause && slices.Equal(e.Set, other.Set) && slices.Equal(e.Pending, other.Pending)
}

// Ungroup undoes that.
func (c *Command) Ungroup() {
	for _, g := range c.Groups {
		g.Entry.Set, g.Entry.Pending = slices.Clip(g.Entry.Set), slices.Clip(g.Entry.Pending) // which the entries will share
		c.Changes = slices.Grow(c.Changes, len(g.Partitions))
		for _, p := range g.Partitions {
			c.Changes = append(c.Changes, Change{Partition: p, Entry: g.Entry})
		}
	}
	c.Groups = nil
}
