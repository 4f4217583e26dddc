package command

// AnswerWait answers WAIT or WAITAOF for writes that are synced on so many copies, which is 0 if
// one's outcome is unknown. It reports whether the arguments were right.
func AnswerWait(c *Call, copies int) (ok bool) {
	last := len(c.Args) - 1
	for _, arg := range c.Args[1:last] {
		if _, ok := c.integer(arg); !ok {
			return false
		}
	}
	if _, why := ParseTimeout(c.Args[last]); why != "" {
		return c.fail(why)
	}
	if Is(c.Args[0], "waitaof") {
		c.Out.Array(2)
		c.Out.Flag(copies > 0)
	}
	c.count(max(copies-1, 0))
	return true
}

// Waits reports whether s is WAIT or WAITAOF.
func (s *Spec) Waits() bool { return s.Name == "wait" || s.Name == "waitaof" }
