package keeper

// A copy's files do not show whether it trimmed its older history or has yet to fetch it. After a restart it would look
// for both alike, and a name that is too late would wait for any node that is down. So the copies' bounds have a file.
//
// Losing it costs only such a wait. So a trim goes on if it does not fit, and one that is damaged at boot is dropped.

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/scrub"
)

const boundsFile = "bounds"

// bounding is the state of that file.
type bounding struct {
	bounds    []copyBounds // what it holds; the upkeep thread's
	hasBounds atomic.Bool  // it has been read or written, and so should exist
	badBounds atomic.Bool  // a scrub has found it damaged
}

type copyBounds struct {
	_         struct{} `cbor:",toarray"`
	Partition record.PartitionID
	Bounds    files.Bounds
}

func (k *Keeper) boundsLabel() blockfile.Label {
	return blockfile.Label{Format: "batonbnd", Owner: k.Env.Owner()}
}

// storeBounds writes the file, if any copy's bounds have changed.
func (k *Keeper) storeBounds() {
	var all []copyBounds
	for _, c := range k.Copies.All() {
		if b, store := c.Bounds(); store {
			all = append(all, copyBounds{Partition: c.ID(), Bounds: b})
		}
	}
	if slices.Equal(all, k.bounds) && !k.badBounds.Load() {
		return
	}
	w := blockfile.Create(k.disk, boundsFile, k.boundsLabel())
	w.Value(all)
	if slices.ContainsFunc(all, func(b copyBounds) bool { return b.Bounds.CrowdedOut.Index > 0 }) {
		crowdedOut := make([]record.Point, len(all))
		for i, b := range all {
			crowdedOut[i] = b.Bounds.CrowdedOut
		}
		w.Value(crowdedOut)
	}
	w.End()
	if err := w.Commit(boundsFile, 0); !k.failed(err) {
		k.bounds = all
		k.hasBounds.Store(true)
		k.badBounds.Store(false)
	}
}

func (k *Keeper) readBounds(disk host.Disk) (all []copyBounds, _ error) {
	f, err := blockfile.Open(disk, boundsFile, k.boundsLabel())
	if err == nil {
		defer f.Close()
		err = f.Value(&all)
	}
	var crowdedOut []record.Point
	if err == nil {
		if err = f.Value(&crowdedOut); errors.Is(err, io.EOF) { // no copy has any
			err = nil
		}
	}
	for i := range min(len(all), len(crowdedOut)) {
		all[i].Bounds.CrowdedOut = crowdedOut[i]
	}
	return all, blockfile.ReadError(boundsFile, err)
}

func (k *Keeper) scrubBounds(p *scrub.Pass) {
	if !k.hasBounds.Load() || k.badBounds.Load() {
		return
	}
	if _, err := k.readBounds(p.Disk); p.Checked(boundsFile, err) {
		k.badBounds.Store(true)
		k.upkeep.Notify()
	}
}

func (k *Keeper) loadBounds() error {
	all, err := k.readBounds(k.disk)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case blockfile.Damaged(err):
		k.Env.Scrubber.Found(err)
		k.Log.Error("a file is damaged, so the copies will ask their peers for older history", "error", err)
		return k.disk.Remove(boundsFile)
	case err != nil:
		return err
	}
	k.bounds = all
	k.hasBounds.Store(true)
	return nil
}
