package testcluster

// UseBinary changes the program that nodes and commands run from their next start. Nothing else may use the cluster meanwhile.
func (c *Cluster) UseBinary(path string) { c.options.Binary = path }
