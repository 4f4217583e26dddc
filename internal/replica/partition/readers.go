package partition

import (
	"slices"

	"example.com/baton/internal/storage/history"
)

// readers is who has a copy's snapshots open. One that has been replaced takes its room on the disk until its last reader
// is done, which a slow consumer may put off for as long as it likes.
type readers struct {
	current  []*history.Snapshot
	replaced []replacedSnapshot
}

type replacedSnapshot struct {
	bytes   int64
	readers []*history.Snapshot
}

func (r *readers) add(s *history.Snapshot) {
	r.current = append(slices.DeleteFunc(r.current, (*history.Snapshot).Closed), s)
}

// replace notes that the snapshot, of about so many bytes, has made way for another.
func (r *readers) replace(bytes int64) {
	if len(r.current) > 0 {
		r.current, r.replaced = nil, append(r.replaced, replacedSnapshot{bytes, r.current})
	}
}

// keptBytes is the size of the replaced snapshots that are still open.
func (r *readers) keptBytes() (bytes int64) {
	r.replaced = slices.DeleteFunc(r.replaced, func(old replacedSnapshot) bool {
		return !slices.ContainsFunc(old.readers, func(s *history.Snapshot) bool { return !s.Closed() })
	})
	for _, old := range r.replaced {
		bytes += old.bytes
	}
	return bytes
}

// FreeOldSnapshot takes the oldest replaced snapshot from its readers, who must start again. It returns about its size.
func (c *Copy) FreeOldSnapshot() (bytes int64) {
	var old replacedSnapshot
	c.lock()
	if r := &c.files.readers; r.keptBytes() > 0 {
		old, r.replaced = r.replaced[0], r.replaced[1:]
	}
	c.unlock()
	for _, s := range old.readers {
		s.Close()
	}
	return old.bytes
}
