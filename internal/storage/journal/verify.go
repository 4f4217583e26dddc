package journal

import (
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

// Verify reads the journal as a restart would, from the file that now has its name, and fails if that
// would not find all that has been synced. It must not run at the same time as Mend.
func (j *Journal) Verify(disk host.Disk) error {
	file, err := disk.Open(FileName, host.ReadOnly)
	if err != nil {
		return blockfile.ReadError(FileName, err)
	}
	defer file.Close()
	return blockfile.ReadError(FileName, j.verify(&reader{file: file}))
}

func (j *Journal) verify(r *reader) error {
	start, end := j.Start(), j.End()
	a, _, both, err := readAnchors(r.file)
	if err == nil && !both { // one may have been caught in mid-write
		a, _, both, err = readAnchors(r.file)
	}
	if err != nil {
		return err
	}
	if size, err := r.file.Size(); err != nil {
		return err
	} else if !both || a.salt != j.anchor.salt || a.start < start || size < ringOffset+a.ringBytes {
		return fmt.Errorf("%w: its anchors or its size are not as they were written", blockfile.ErrCorrupt)
	}
	for r.anchor, r.next = a, start; r.next < end; r.next = max(r.next, j.Start()) {
		at := r.next
		r.Entries, r.Flawed = r.Entries[:0], false
		more, err := r.step()
		if at < j.Start() { // released meanwhile, and perhaps overwritten
			r.next = at
			continue
		}
		if err != nil {
			return err
		}
		if !more || r.Flawed {
			return fmt.Errorf("%w: the batch at position %d is not as it was written", blockfile.ErrCorrupt, at)
		}
	}
	return nil
}

// Mend makes the journal whole after Verify has failed, while it goes on taking entries. The checkpoint
// must release all that was synced before its call. Only the thread that calls Release may call Mend.
func (j *Journal) Mend(checkpoint func() error) error {
	disk := j.host.Disk()
	if err := checkpoint(); err != nil {
		return err
	}
	if j.writeAnchors() == nil && j.Verify(disk) == nil {
		return nil
	}
	// The file itself is gone, or is not the one that is being written. Until a new one is complete there
	// must be none, so that a restart knows that entries are missing.
	file, err := allocate(disk, j.anchor)
	if err != nil {
		return err
	}
	if err := disk.Remove(FileName); err != nil && !blockfile.Damaged(err) {
		return err
	}
	if err := disk.Sync(); err != nil {
		return err
	}
	j.replaceFile(file)
	if err := checkpoint(); err != nil {
		return err
	}
	return j.install()
}
