package partition

// Compact takes one step of the arena's pass of compaction, in its turn.
func (c *Copy) Compact() (more bool) {
	ticket := &Ticket{copy: c}
	ticket.lock()
	defer ticket.unlock(false)
	return c.keys.Store != nil && c.keys.Store.Compact()
}
