package wayback

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/lines"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// A list's patch must not be applied twice, so Redis holds the position
// too. Its keys are divided into groups that one script may change: the slots of a cluster, or else our partitions. Each
// group has a key, its marker, that says which changes it has. A script applies a group's changes and replaces its marker
// in one step, and only if the marker is what we took it for. So neither a retry, a restart nor a deposed process repeats
// a change, and a Redis that has lost writes has lost the markers for them too, which shows.
//
// Redis expires keys by its own clock, so a key may be gone when a change from before its deadline arrives. The script then
// does nothing and names the key, and it is copied from the cluster. The copy is ahead of the stream, so the marker also notes
// which later changes it has.

// A step is a change, or else the start of a snapshot.
type step struct {
	event  *changes.Event
	change *changes.Change
}

func (s step) drops() bool { return s.change == nil || s.change.Op == changes.OpClear }

// batchesOf yields the steps of some events, about so many bytes at a time. It splits no transaction.
func batchesOf(events []changes.Event, limit int) iter.Seq[[]step] {
	return func(yield func([]step) bool) {
		steps, size := []step(nil), 0
		for i := range events {
			e := &events[i]
			if e.Kind == changes.KindSnapshotBegin {
				steps = append(steps, step{event: e})
			}
			for j := range e.Changes {
				c := &e.Changes[j]
				steps, size = append(steps, step{e, c}), size+sizeOf(c)
				if size < limit || e.Kind == changes.KindChanges && !c.Last {
					continue
				}
				if !yield(steps) {
					return
				}
				steps, size = steps[:0], 0
			}
		}
		if len(steps) > 0 {
			yield(steps)
		}
	}
}

func sizeOf(c *changes.Change) int {
	const changeBytes, itemBytes = 64, 16 // of framing
	size := changeBytes + len(c.Key) + len(c.Value)
	for _, m := range c.Members {
		size += itemBytes + len(m.Name) + len(m.Value)
	}
	for element := range lines.Strings(c) {
		size += itemBytes + len(element)
	}
	return size
}

// A drop says why all of a group's keys go.
type drop uint8

const (
	noDrop drop = iota
	forFlush
	forSnapshot
)

// A task is a batch's share for one group.
type task struct {
	group
	partition int
	fill      int64
	drop      drop   // comes before the changes
	flushSeq  uint64 // of the last flush, if there is one
	changes   []*changes.Change
	copies    map[string]copied // of the keys whose changes cannot be applied
	copiedOn  changes.ID        // the branch of the latest
}

// tasks leaves out what a later step of the batch drops anyway.
func (f *follower) tasks(steps []step) map[group]*task {
	tasks := map[group]*task{}
	taskOf := func(g group, partition int) *task {
		if tasks[g] == nil {
			tasks[g] = &task{group: g, partition: partition, fill: f.fillOf(partition)}
		}
		return tasks[g]
	}
	for _, s := range steps {
		switch e := s.event; {
		case s.drops():
			for _, g := range f.groupsOf(e.Partition) {
				t := taskOf(g, e.Partition)
				if s.change == nil {
					t.changes, t.drop, t.flushSeq = nil, forSnapshot, 0
				} else {
					t.changes, t.drop, t.flushSeq = nil, max(t.drop, forFlush), s.change.Seq
				}
			}
		case !bytes.HasPrefix(s.change.Key, []byte(redisio.OwnPrefix)):
			t := taskOf(f.groupOf(e.Database, resp.Slot(s.change.Key)), e.Partition)
			t.changes = append(t.changes, s.change)
		}
	}
	return tasks
}

// apply may be repeated, until the next batch begins.
func (f *follower) apply(ctx context.Context, steps []step) error {
	tasks, batch := f.tasks(steps), fmt.Sprint(f.id, "-", f.batches)
	var unknown []group
	for g, t := range tasks {
		switch {
		case !f.hasDatabase(g.database) && len(t.changes) > 0:
			return backoff.Permanent(fmt.Errorf("database %d has changed, and Redis has no such database: choose others with --database", g.database))
		case !f.hasDatabase(g.database):
			delete(tasks, g)
		case f.markers[g] == nil:
			unknown = append(unknown, g)
		}
	}
	if err := f.read(unknown); err != nil {
		return err
	}
	for g, t := range tasks {
		switch m := f.markers[g]; {
		case m.Batch == batch:
			delete(tasks, g)
		case m.Fill > t.fill:
			return errOvertaken
		case t.drop == forFlush && t.flushSeq <= m.Seq:
			t.drop = noDrop
		}
	}
	if err := f.erase(ctx, tasks); err != nil {
		return err
	}
	for len(tasks) > 0 {
		if err := f.attempt(ctx, tasks, batch); err != nil {
			return err
		}
	}
	return nil
}

// attempt runs the scripts of some tasks, or else gives them copies of the keys that they lack. It removes those that are done.
// Copies are read and written before all else, since another group's script may delete the name that a key had before.
func (f *follower) attempt(ctx context.Context, tasks map[group]*task, batch string) error {
	type call struct {
		*task
		script *script
		next   *marker
	}
	var calls, withCopies []call
	wanted := map[*task][][]byte{}
	for g, t := range tasks {
		s, next, stale, err := t.plan(f.markers[g], batch, f.primaries.Serving(g.number))
		switch {
		case err != nil:
			return backoff.Permanent(err)
		case len(stale) > 0:
			wanted[t] = stale
		case len(t.copies) > 0:
			withCopies = append(withCopies, call{t, s, next})
		default:
			calls = append(calls, call{t, s, next})
		}
	}
	if len(wanted) > 0 {
		return f.copyKeys(ctx, wanted)
	}
	if len(withCopies) > 0 {
		calls = withCopies
	}
	for _, c := range calls {
		f.call(c.group, c.script, f.markers[c.group].text, c.next.text)
	}
	f.sendAll()
	for _, c := range calls {
		switch missing, err := outcome(f.serving(c.number)); {
		case err != nil:
			return err
		case len(missing) > 0:
			wanted[c.task] = missing
		default:
			f.markers[c.group] = c.next
			delete(tasks, c.group)
		}
	}
	return f.copyKeys(ctx, wanted)
}
