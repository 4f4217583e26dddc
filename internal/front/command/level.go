package command

// batonLevel needs no login, since a gateway has no password until a client brings one.
func batonLevel(c *Call) {
	m := c.Server.Map()
	if m == nil || m.Cluster == 0 {
		c.Out.Error("ERR only a node that has its cluster's map knows the format level")
		return
	}
	c.Out.Int(int64(m.Level()))
}
