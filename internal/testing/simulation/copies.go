package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// compareCopies requires the members of each partition to reach one place in the log, with the same contents there.
func (c *cluster) compareCopies() error {
	const patience, step = 5 * time.Second, 50 * time.Millisecond
	for p := range c.latest.Used() {
		for until := c.world.Now() + patience; ; {
			level, err := c.compareMembers(p)
			if level || err != nil {
				if err != nil {
					return fmt.Errorf("copies: partition %d: %w", p, err)
				}
				break
			}
			if c.world.Now() > until {
				return fmt.Errorf("no progress: the members of partition %d do not become level", p)
			}
			if err := c.pass(step); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) compareMembers(p int) (level bool, err error) {
	var first *contents
	for _, member := range c.latest.Entries[p].Set {
		s := c.serverOf(member.Node)
		if s.view() == nil {
			return false, nil
		}
		got, err := read(s.node.Keeper().Copies.Peek(record.PartitionID(p)))
		switch {
		case errors.Is(err, partition.ErrBusy), errors.Is(err, partition.ErrSpoiled):
			return false, nil
		case err != nil:
			return false, err
		case first == nil:
			first = got
		case got.Point != first.Point:
			return false, nil
		case !slices.Equal(got.facts, first.facts):
			return false, fmt.Errorf("at record %d, %s holds %q, and another member %q", got.Index, s, got.facts, first.facts)
		default:
			c.counts["copies compared"]++
		}
	}
	return true, nil
}

// contents is a copy's state, in an order that does not depend on how it came about.
type contents struct {
	record.Point
	facts []string
}

func read(c *partition.Copy) (*contents, error) {
	if !c.ReadyForSnapshot() {
		return nil, partition.ErrBusy
	}
	s, err := c.StartSnapshot()
	if err != nil {
		return nil, err
	}
	defer s.Close(false)
	var changes []byte
	for done := false; !done; {
		if changes, done, err = s.Next(changes); err != nil {
			return nil, err
		}
	}
	base := s.Base()
	facts, err := factsOf(changes)
	facts = append(facts, fmt.Sprint("branch ", base.Branches.At(base.Index)))
	for _, consumer := range base.Consumers {
		facts = append(facts, fmt.Sprint("consumer ", consumer))
	}
	slices.Sort(facts)
	return &contents{base.Point, facts}, err
}

// factsOf lists a snapshot's keys, and each member of a collection that has no order.
func factsOf(changes []byte) (facts []string, err error) {
	values := map[string][]byte{}
	for len(changes) > 0 && err == nil {
		var c record.Change
		changes, err = c.Cut(changes)
		if c.Op == record.Put {
			facts = append(facts, fmt.Sprintf("%s is a %s until %d", c.Key, c.Type, c.Deadline))
		} else if c.Type == record.List {
			_, _, c.Value, err = record.CutSplice(c.Value)
		}
		if c.Type == record.String || c.Type == record.List {
			values[string(c.Key)] = append(values[string(c.Key)], c.Value...)
			continue
		}
		for len(c.Value) > 0 && err == nil {
			var m record.Member
			m, c.Value, err = record.CutMember(c.Value)
			facts = append(facts, fmt.Sprintf("%s has %s=%s", c.Key, m.Name, m.Value))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		facts = append(facts, fmt.Sprintf("%s=%s", key, values[key]))
	}
	return facts, err
}
