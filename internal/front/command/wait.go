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

// waitInScript counts the copies that every saved write is on, as the script's own will be before it is answered.
func waitInScript(c *Call) {
	copies := 0
	if m := c.Server.Map(); m != nil {
		copies = m.MinCopies
	}
	AnswerWait(c, copies)
}

// inScriptsAs lets scripts call a command that is otherwise the connection's business.
func (s *Spec) inScriptsAs(run func(*Call)) *Spec {
	s.Run = run
	return s.inScripts()
}

// Waits reports whether s is WAIT or WAITAOF.
func (s *Spec) Waits() bool { return s.Name == "wait" || s.Name == "waitaof" }
