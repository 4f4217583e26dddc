package keeper

import (
	"errors"
	"io/fs"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/clock"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// tailsKept is how many tails (history.Orphan) of one partition a node keeps. A power cut can leave one, and nobody is
// asked to take it away.
const tailsKept = 8

// tails lists those in the folder, for the upkeep thread.
type tails struct {
	files  []tail // each partition's newest first
	listed bool
}

type tail struct {
	name      string
	partition record.PartitionID
	firstMs   int64
	unread    bool // so neither of those is known
}

// tendTails removes the tails that are too many, or too old for a limit on age.
func (k *Keeper) tendTails(written bool) {
	t := &k.tails
	if written || !t.listed {
		var err error
		t.files, err = k.listTails()
		t.listed = !k.failed(err)
	}
	newer, removed := map[record.PartitionID]int{}, false
	t.files = slices.DeleteFunc(t.files, func(f tail) bool {
		if !f.unread {
			newer[f.partition]++
		}
		if (f.unread || newer[f.partition] <= tailsKept) && !k.tailIsDue(f) {
			return false
		}
		err := k.disk.Remove(f.name)
		removed = removed || err == nil
		return errors.Is(err, fs.ErrNotExist) || !k.failed(err)
	})
	if removed {
		k.failed(k.disk.Sync())
	}
}

func (k *Keeper) tailIsDue(f tail) bool {
	if k.Env.HistoryAge == 0 || f.unread {
		return k.Env.HistoryAge != 0
	}
	nowMs, dating := k.Copies.Get(f.partition).Present(k.Host.Now())
	if dating == clock.Vacant { // the copy has been removed
		nowMs = k.NowMs()
	}
	return k.Env.HistoryAge.Due(upkeep.AgeAt(f.firstMs, nowMs))
}

func (k *Keeper) listTails() (files []tail, _ error) {
	names, err := k.disk.List()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(names) {
		if !history.IsTail(name) {
			continue
		}
		err := history.ReadOrphan(k.disk, name, func(r *history.OrphanReader) {
			if r.Cluster == uint64(k.Env.Settings.Cluster) { // or somebody has put it here
				files = append(files, tail{name: name, partition: r.Partition, firstMs: r.Base.TimeMs})
			}
		})
		switch {
		case host.OutOfDescriptors(err):
			return nil, err
		case err != nil:
			files = append(files, tail{name: name, unread: true})
		}
	}
	return files, nil
}
