package partition

// Compact takes one step of the arena's pass of compaction. It takes none while the keys are lent.
func (c *Copy) Compact() (more, stepped bool) {
	c.lock()
	defer c.unlock()
	switch {
	case c.data == nil:
		return false, false
	case c.keysLent():
		return true, false
	}
	return c.data.Compact(), true
}
