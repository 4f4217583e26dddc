package keeper

// A copy is replaced only once its successor is whole on the disk, since a recovery may yet want it. The successor's keys
// are built beside its own while the node has room for both. Otherwise only the file is, and it is loaded in their place.

import (
	"errors"
	"io"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// Installer builds a copy aside, in memory and on disk, and swaps it in.
type Installer struct {
	keeper *Keeper
	swap   *partition.Swap
	writer *history.SnapshotWriter
	done   func()
	taken  int64
	// fileOnly says that the keys are left for Commit to load.
	fileOnly bool
	// AwaitRoom, if not nil, is called before each block that Commit loads.
	AwaitRoom func()
}

// Install starts to build a copy. End with Discard, after Commit or in place of it.
func (k *Keeper) Install(s *partition.Swap) *Installer {
	var bytes int64
	if s.Base.Index > 0 {
		bytes = k.unsnapshotted.Load()
	}
	done := k.useSpare(bytes)
	return &Installer{keeper: k, swap: s, writer: history.CreateSnapshot(k.Host, k.Env.Owner(), s.Partition(), &s.Base), done: done}
}

// Add takes one block of a snapshot.
func (in *Installer) Add(block []byte) error {
	if len(block) == 0 {
		return nil
	}
	// As a share of the room that is left, so that no number of these can use it up.
	if !in.fileOnly && in.swap.DoubledBytes() > max(in.keeper.Env.Arena.Room(), 0) {
		in.fileOnly = true
		in.swap.FreeNew()
	}
	if !in.fileOnly {
		if err := in.swap.Keys.Load(block); err != nil {
			return err
		}
	}
	in.writer.Block(block)
	in.taken += int64(len(block))
	in.keeper.installing.Add(int64(len(block)))
	return in.writer.Err()
}

// Commit replaces the copy.
func (in *Installer) Commit() error {
	k := in.keeper
	if err := in.writer.Finish(); k.failed(err) {
		return err
	}
	if err := in.swap.Start(); err != nil {
		return err
	}
	if err := errors.Join(in.writer.Install(), k.disk.Sync()); err != nil {
		k.Fail(err) // which copy the disk holds is now unknown
		return err
	}
	if in.fileOnly {
		if err := in.load(); err != nil {
			k.Fail(err) // the copy has no keys, and a restart deals with damage
			return err
		}
	}
	in.swap.Finish()
	if in.swap.Base.Index > 0 {
		k.Log.Debug("refilled a copy", "partition", in.swap.Partition(), "seq", in.swap.Base.Seq)
	}
	return nil
}

// load reads the file that has just been installed.
func (in *Installer) load() error {
	k := in.keeper
	in.swap.FreeOld()
	s, err := history.OpenSnapshot(k.disk, k.Env.Owner(), in.swap.Partition())
	if err != nil {
		return err
	}
	defer s.Close()
	for {
		if in.AwaitRoom != nil {
			in.AwaitRoom()
		}
		block, err := s.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = in.swap.Keys.Load(block)
		}
		if err != nil {
			return err
		}
	}
}

// Discard frees whatever was not swapped in.
func (in *Installer) Discard() {
	in.writer.Discard()
	in.swap.Discard()
	in.keeper.installing.Add(-in.taken)
	in.taken = 0
	in.done()
}
