package command

// memoryUsage checks SAMPLES and drops it, since the size is known without looking at the members.
func memoryUsage(c *Call) {
	for args := c.Args[3:]; len(args) > 0; args = args[2:] {
		if len(args) < 2 || !Is(args[0], "samples") {
			c.fail(ErrTextSyntax)
			return
		}
		if n, ok := c.integer(args[1]); !ok || n < 0 && !c.fail(ErrTextSyntax) {
			return
		}
	}
	if bytes := c.Tx.MemoryBytes(c.Args[2]); bytes > 0 {
		c.count(bytes)
	} else {
		c.Out.Null()
	}
}
