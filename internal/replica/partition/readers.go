package partition

import (
	"example.com/baton/internal/replica/log"
)

// FreeOldSnapshot takes the oldest replaced snapshot from its readers, who must start again. It returns about its size.
func (c *Copy) FreeOldSnapshot() (bytes int64) {
	var old log.ReplacedSnapshot
	c.lock()
	if r := &c.files.Readers; r.KeptBytes() > 0 {
		old, r.Replaced = r.Replaced[0], r.Replaced[1:]
	}
	c.unlock()
	for _, s := range old.Readers {
		s.Close()
	}
	return old.Bytes
}
