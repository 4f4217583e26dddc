package journal

import (
	"fmt"

	"example.com/baton/internal/platform/host"
)

// eraseBytes is how much is zeroed while a batch may have to wait.
const eraseBytes = 256 << 10

// Erase zeroes the ring outside its live part, while it goes on taking entries. It tells proceed of each write, stops if
// that returns false, and reports whether it has finished. Only the thread that calls Release may call it.
func (j *Journal) Erase(proceed func(bytes int) bool) (done bool, err error) {
	// The free room runs from the end to where the start will be in the next lap.
	limit := j.Start() + Position(j.Size())
	if j.erased == limit {
		return true, nil
	}
	// Make the older anchor current too. If a restart fell back on it, zeros would look like an empty journal.
	if err := j.Release(j.Start()); err != nil {
		return false, err
	}
	zeros := host.AlignedBuffer(eraseBytes)[:eraseBytes]
	for more := true; more && err == nil; more = j.erased < limit && proceed(eraseBytes) {
		j.withTurn(func() {
			if j.closed.Load() || j.failure.Load() != nil {
				j.erased = limit
				return
			}
			// Batches wait for this write, so a disk that hangs in it must show as a hung sync.
			j.syncSince.Store(int64(j.host.Now()))
			defer j.syncSince.Store(0)
			file, from := *j.file.Load(), max(j.erased, j.End())
			to := min(from+eraseBytes, limit)
			if err = j.anchor.transfer(file.WriteAt, zeros[:to-from], from); err == nil && to == limit {
				err = file.Sync()
			}
			if err == nil {
				j.erased = to
			}
		})
	}
	if err != nil {
		return false, fmt.Errorf("erase %s: %w", FileName, err)
	}
	return j.erased == limit, nil
}
