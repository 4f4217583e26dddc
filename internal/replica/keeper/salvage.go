package keeper

// A damaged copy is cut back to before the damage, and its later files are soon gone. Its peers nearly always have
// those records. But the node cannot know that as it starts, so it first keeps them as a tail, of which it says nothing
// until the partition has shown whether it has them.

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"syscall"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// A stretch is consecutive records in a copy's files.
type stretch struct {
	first    record.Index
	previous record.BranchID // of the record before
	read     func() (record.Run, error)
}

// stretchesAfter returns, by their first records, those of a generation that go beyond an index.
func (k *Keeper) stretchesAfter(s *source, generation uint32, after record.Index) (all []stretch) {
	for _, p := range s.pieces {
		if p.Generation == generation && p.Last > after {
			all = append(all, stretch{p.First, p.Previous, func() (record.Run, error) { return p.Read(readOnce{k.disk, k}, p.First, nil) }})
		}
	}
	for _, e := range s.entries {
		if e.Generation == generation {
			all = append(all, stretch{e.First, e.Previous, func() (record.Run, error) { return e.Run, nil }})
		}
	}
	slices.SortStableFunc(all, func(a, b stretch) int { return cmp.Compare(a.first, b.first) })
	return all
}

// A found record comes with its place.
type found struct {
	record.Record
	index            record.Index
	previous, branch record.BranchID
}

// recordsOf yields those that can be read. Stretches overlap, and may have records that were cut.
func recordsOf(all []stretch) iter.Seq[found] {
	return func(yield func(found) bool) {
		for _, s := range all {
			run, err := s.read()
			if err != nil { // that is the damage
				continue
			}
			f := found{index: s.first - 1, branch: s.previous}
			for f.Record = range run.All() {
				if f.index, f.previous = f.index+1, f.branch; f.Kind() == record.KindBranch {
					f.branch = f.Branch(f.index).ID
				}
				if !yield(f) {
					return
				}
			}
		}
	}
}

// branchesOf continues a failover log by the stretches, up to their newest branch. One whose record is lost begins
// where it is first seen.
func branchesOf(all []stretch, known record.FailoverLog) (branches record.FailoverLog) {
	seen, parents := slices.Clone(known), map[record.BranchID]record.BranchID{}
	for f := range recordsOf(all) {
		k, listed := slices.BinarySearchFunc(seen, f.branch, func(b record.Branch, id record.BranchID) int { return cmp.Compare(b.ID, id) })
		switch {
		case listed:
		case f.Kind() == record.KindBranch:
			seen, parents[f.branch] = slices.Insert(seen, k, f.Branch(f.index)), f.previous
		default:
			seen = slices.Insert(seen, k, record.Branch{ID: f.branch, Index: f.index, Seq: log.SeqBefore(f.Record), SkewMs: seen.SkewAt(f.index)})
		}
	}
	for _, b := range slices.Backward(seen) {
		if n := len(branches); n == 0 || b.Index < branches[n-1].Index && b.ID <= cmp.Or(parents[branches[n-1].ID], b.ID) {
			branches = append(branches, b)
		}
	}
	slices.Reverse(branches)
	return branches
}

// salvage cuts a damaged copy back, once the records that it loses are set aside. Those get at most half of the disk's
// room, since the copy must still be mended.
func (k *Keeper) salvage(c *partition.Copy, s *source) error {
	defer c.Salvage()
	o, generation := c.BeforeSalvage()
	kept, all := o.Last, k.stretchesAfter(s, generation, o.Last.Index)
	o.Branches = branchesOf(all, o.Branches)
	lost := func(yield func(found) bool) {
		last := kept.Index
		for f := range recordsOf(all) {
			if f.index > last && f.branch == o.Branches.At(f.index) {
				if last = f.index; !yield(f) {
					return
				}
			}
		}
	}
	var bytes int64
	for f := range lost {
		o.Last, o.LastMs, o.Base.TimeMs = record.Point{Index: f.index, Seq: f.Seq()}, f.TimeMs(), cmp.Or(o.Base.TimeMs, f.TimeMs())
		bytes += int64(len(f.Record))
	}
	if o.Last.Seq == kept.Seq {
		return nil
	}
	defer k.awaitDisk()()
	free, _, err := k.disk.Space()
	if err == nil && bytes > free/2 {
		err = syscall.ENOSPC
	}
	if err == nil {
		err = k.setAside(&o, k.disk, func(w *history.OrphanWriter) error {
			for f := range lost {
				if err := w.Record(f.index, f.Record); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if errors.Is(err, syscall.ENOSPC) {
		k.Log.Error("the disk has no room to set aside the changes beyond the damage", "partition", c.ID(), "after", kept.Seq, "through", o.Last.Seq)
		return nil
	}
	return err
}

// settleSalvage reports that such a tail can go: the partition has all that was saved, or a plain tail now has the rest.
func (k *Keeper) settleSalvage(f tail) (done bool) {
	c := k.Copies.Get(f.partition)
	if !c.Mended() {
		return false
	}
	_ = history.ReadOrphan(k.disk, f.name, func(r *history.OrphanReader) { // one that cannot be read now stays
		o := r.Orphan
		if o.Salvaged, o.Kept = false, max(o.Kept, c.Keeps(&o)); o.Kept >= o.Last.Seq {
			done = true
			return
		}
		done = k.setAside(&o, k.disk, func(w *history.OrphanWriter) error { return r.Visit(w.Keys, w.Record) }) == nil
		k.tails.listed.Store(false)
	})
	return done
}
