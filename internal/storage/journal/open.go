package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

const tempName = FileName + ".tmp"

// Create makes an empty journal, in place of any other.
func Create(h host.Host, owner blockfile.Owner, size int64) (*Journal, error) {
	return create(h, owner, size, func(*Journal) error { return nil })
}

func create(h host.Host, owner blockfile.Owner, size int64, fill func(*Journal) error) (*Journal, error) {
	a := anchor{stamp: blockfile.Current, owner: owner, salt: h.Random() | 1, ringBytes: int64(host.RoundUp(int(size)))}
	file, err := allocate(h.Disk(), a)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", FileName, err)
	}
	j := newJournal(h, file, a)
	if err = fill(j); err == nil {
		err = j.install()
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("create %s: %w", FileName, err)
	}
	return j, nil
}

func allocate(disk host.Disk, a anchor) (host.File, error) {
	file, err := disk.Open(tempName, host.Direct)
	if err != nil {
		return nil, err
	}
	if err := file.Allocate(ringOffset + a.ringBytes); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// install makes the file that allocate made the journal.
func (j *Journal) install() error {
	if err := j.writeAnchors(); err != nil {
		return err
	}
	if err := j.host.Disk().Rename(tempName, FileName); err != nil {
		return err
	}
	return j.host.Disk().Sync()
}

func (j *Journal) writeAnchors() error { return cmp.Or(j.Release(j.Start()), j.Release(j.Start())) }

// Open returns the journal and what it holds. It fails with fs.ErrNotExist if there is none. If it fails
// with blockfile.ErrCorrupt, any partition may have lost synced entries, and it still returns those before the damage.
func Open(h host.Host, owner blockfile.Owner) (*Journal, Found, error) {
	probe, err := h.Disk().Open(FileName, host.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, Found{}, blockfile.ReadError(FileName, err)
	} else if err == nil {
		_ = probe.Close()
	}
	file, err := h.Disk().Open(FileName, host.Direct)
	if err != nil {
		return nil, Found{}, blockfile.ReadError(FileName, err)
	}
	// What a killed process wrote may not be durable yet, and will now be counted as such. A failure is no sign of damage.
	if err := file.Sync(); err != nil {
		_ = file.Close()
		return nil, Found{}, fmt.Errorf("sync %s: %w", FileName, err)
	}
	r := &reader{file: file}
	slot, err := r.replay(owner)
	if err != nil || r.stamp == blockfile.Format1 {
		_ = file.Close()
	}
	if err != nil {
		return nil, r.Found, blockfile.ReadError(FileName, err)
	}
	if r.stamp == blockfile.Format1 {
		j, err := upgrade(h, owner, r.ringBytes, r.Entries)
		return j, r.Found, err
	}
	j := newJournal(h, file, r.anchor)
	j.nextSlot, j.batch.contents = 1-slot, r.last
	j.end.Store(int64(r.next))
	j.unwitnessed.Store(r.last.count() > 0)
	return j, r.Found, nil
}

func (r *reader) replay(owner blockfile.Owner) (slot int, err error) {
	var both bool
	if r.anchor, slot, both, err = readAnchors(r.file); err != nil {
		return 0, err
	}
	r.Flawed = !both && r.stamp != blockfile.Format1 // a journal of format 1 starts with only one anchor
	if r.stamp != blockfile.Format1 && r.owner != owner {
		return 0, fmt.Errorf("%w: it belongs to %v, not to %v", blockfile.ErrCorrupt, r.owner, owner)
	}
	r.next = r.start
	for more := true; more && err == nil; {
		more, err = r.step()
	}
	return slot, err
}
