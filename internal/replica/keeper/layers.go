package keeper

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// A layer saves writes, but what it makes out of date stays on the disk, and is read at a restart.
const (
	// layeredShare is the part of the journal's size, one in so many, below which a snapshot is always whole.
	layeredShare = 256
	// readsPerWrite is how many bytes a snapshot may read for the cost of writing one.
	readsPerWrite = 4
)

// snapshotWriter builds a whole snapshot or a layer.
type snapshotWriter interface {
	Block([]byte)
	Size() int64
	Err() error
	Finish() error
	Install() error
	Discard()
}

// mayLayer reports whether snapshots may keep bytes that are out of date.
func (k *Keeper) mayLayer() bool { return k.Env.HistoryAge == 0 }

// groundFor opens a copy's snapshot if the next should be a layer on it, and returns the size of its whole file too.
func (k *Keeper) groundFor(c *partition.Copy, s *partition.Snapshotting, nextBytes int64) (old *history.Snapshot, wholeBytes int64) {
	roomy := k.free.Load() > 2*k.JournalBytes+k.unsnapshotted.Load()+nextBytes
	if s.Changed() == nil || !k.mayLayer() || !roomy || nextBytes < k.JournalBytes/layeredShare {
		return nil, 0
	}
	old, err := s.OpenOld(uncached{k.disk})
	if err != nil {
		c.ReadFailed(nil, err)
		return nil, 0
	}
	wholeBytes, layerBytes, err := old.Sizes()
	if err != nil || old.Layering.ID == 0 || !layerPays(old.Layering, wholeBytes, layerBytes, nextBytes, s.Changed().Share()) {
		old.Close()
		return nil, 0
	}
	return old, wholeBytes
}

// layerPays reports whether the next layer would write less than the snapshots since the last whole one have on average,
// which makes that average least, and would leave the two files at most half as large again as the data.
func layerPays(l history.Layering, wholeBytes, layerBytes, dataBytes int64, changed float64) bool {
	next := int64(float64(layerBytes)*(1-changed) + float64(dataBytes)*changed)
	return next < (wholeBytes+l.EarlierBytes+layerBytes)/(l.Layers+1) && wholeBytes+next <= dataBytes*3/2
}

// createLayer returns nil if writes come to wait for the snapshot. A layer frees no old value until it has read all the old files.
func (k *Keeper) createLayer(old *history.Snapshot, s *partition.Snapshotting, j *scheduler.Job) snapshotWriter {
	givenUp := false
	w := history.CreateLayer(k.Host, old, s.Base(), s.Changed().Has, func(bytes int) (goOn bool) {
		if !s.Hurried() {
			j.Step(bytes / readsPerWrite)
		}
		givenUp = givenUp || s.HoldsWrites()
		return !givenUp
	})
	if givenUp {
		w.Discard()
		return nil
	}
	s.OnlyChanged()
	return w
}

func (k *Keeper) createWhole(c *partition.Copy, base *history.Base) snapshotWriter {
	var l history.Layering
	if k.mayLayer() {
		l.ID = k.Host.Random() | 1
	}
	return history.CreateWhole(k.Host, k.Env.Owner(), c.ID(), base, l)
}

// uncached is a disk whose files are opened as host.Uncached.
type uncached struct{ host.Disk }

func (d uncached) Open(name string, _ host.Mode) (host.File, error) {
	return d.Disk.Open(name, host.Uncached)
}
