package simhost

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// Disk is a machine's folder, as a test sees it. Its exported fields may be changed at any time.
//
// The folder and each file have two versions, the one that reads see and the one
// that is safe from a power cut, and a list of the changes between them. A sync
// applies the changes made before it began. A power cut applies a random choice.
type Disk struct {
	// Latency is about what a call takes, and SyncLatency what a sync does.
	Latency, SyncLatency time.Duration
	// RemoveLatency is how much longer a removal takes.
	RemoveLatency time.Duration
	// FolderSyncLatency is how much longer a sync of the folder takes.
	FolderSyncLatency time.Duration
	// Capacity is the size in bytes. Files cannot grow past it.
	Capacity int64
	// FailWrites is the number of coming writes that stop part way with EIO.
	FailWrites int
	// FailSyncs is the number of coming syncs that fail with EIO. As on Linux, a
	// file's writes then stay readable, but some are never made safe, even by a later sync.
	FailSyncs int
	// CopyOnWrite makes every write need free space, even over what the file holds already, as on btrfs.
	CopyOnWrite bool

	machine        *Machine
	live, durable  map[string]*inode
	unsynced       []renaming
	changes        uint64 // numbers the writes and renamings
	used           int64
	stalledUntil   time.Duration
	readsHangUntil time.Duration
	stalled        waitList
}

// renaming is one change to the folder. A creation has no old name, and a removal no new one.
type renaming struct {
	number         uint64
	from, to       string
	file, replaced *inode
}

// apply makes the change, unless it rests on an earlier one that was lost.
func (r renaming) apply(folder map[string]*inode) {
	if r.from != "" && folder[r.from] != r.file || folder[r.to] != r.replaced {
		return
	}
	delete(folder, r.from)
	if r.to != "" {
		folder[r.to] = r.file
	}
}

func newDisk(m *Machine) *Disk {
	d := &Disk{Latency: 50 * time.Microsecond, SyncLatency: 500 * time.Microsecond, Capacity: 1 << 40, machine: m}
	d.Wipe()
	return d
}

// Stall makes every call wait until d has passed. Zero ends a stall.
func (d *Disk) Stall(duration time.Duration) {
	w := d.machine.world
	d.stalledUntil = w.now + duration
	w.wakeAll(d.stalled)
}

// HangReads makes every read wait until d has passed, while other calls go on. Zero ends that.
func (d *Disk) HangReads(duration time.Duration) {
	w := d.machine.world
	d.readsHangUntil = w.now + duration
	w.wakeAll(d.stalled)
}

// Files returns the files' names in order.
func (d *Disk) Files() []string { return slices.Sorted(maps.Keys(d.live)) }

// Used returns the bytes that files take up.
func (d *Disk) Used() int64 { return d.used }

// Image is a disk's files at one moment.
type Image struct{ files map[string]content }

// Clone copies the files as reads see them now. It is cheap.
func (d *Disk) Clone() Image {
	files := make(map[string]content, len(d.live))
	for name, f := range d.live {
		files[name] = f.live.clone()
	}
	return Image{files}
}

// With returns the image with one file taken from another, or left out if that lacks it.
func (i Image) With(name string, from Image) Image {
	files := map[string]content{}
	maps.Copy(files, i.files)
	delete(files, name)
	if c, ok := from.files[name]; ok {
		files[name] = c
	}
	return Image{files}
}

// Restore replaces everything with an image, of this disk or another. No process may be running.
func (d *Disk) Restore(image Image) {
	if d.machine.process != nil {
		panic("simhost: the disk of " + d.machine.name + " was replaced under a running process")
	}
	d.live = make(map[string]*inode, len(image.files))
	for name, c := range image.files {
		d.live[name] = &inode{live: c.clone(), durable: c.clone()}
	}
	d.durable, d.unsynced = maps.Clone(d.live), nil
	d.recount()
}

// Wipe empties the disk. No process may be running.
func (d *Disk) Wipe() { d.Restore(Image{}) }

func (d *Disk) losePower() {
	survives := d.machine.world.survivors()
	for _, r := range d.unsynced {
		if survives() {
			r.apply(d.durable)
		}
	}
	d.live, d.unsynced = maps.Clone(d.durable), nil
	for _, name := range d.Files() {
		d.live[name].losePower(d.machine.world.survivors())
	}
	d.recount()
}

// survivors returns a source of verdicts on unsynced changes: all are lost, all are kept, or each takes its chance.
func (w *World) survivors() func() bool {
	odds := [...]float64{0, 1, 0.5, 0.9}[w.dice.IntN(4)]
	return func() bool { return w.chance(odds) }
}

// recount forgets open files, when their process has ended.
func (d *Disk) recount() {
	d.used = 0
	for _, f := range d.live {
		f.refs = 1
		d.used += wholeBlocks(f.live.size)
	}
}

func (d *Disk) unref(f *inode) {
	if f.refs--; f.refs == 0 {
		d.used -= wholeBlocks(f.live.size)
	}
}

func (d *Disk) free() int64 { return max(0, d.Capacity-d.used) &^ (host.BlockBytes - 1) }

func wholeBlocks(size int64) int64 { return int64(host.RoundUp(int(size))) }
