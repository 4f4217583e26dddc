package client

// sweep runs a command over the whole cluster, as one request for each partition. Those follow
// their partitions as any request does, so a move or a failover makes a sweep miss nothing.
func (c *client) sweep(st *step) {
	if st.spec.Start(&c.call) == nil { // which has written what is wrong with the arguments
		return
	}
	if why := c.unreachable(); why != "" {
		c.refuse(why)
		return
	}
	switch {
	case st.spec.Name != "scan":
		c.inParts().Sweep(len(c.state.Limits.Prefixes()) > 0)
	case fits(st.args):
		c.inParts().Scan(&c.out.Writer)
	default:
		c.out.Error(errTooLarge)
	}
}
