package importer

import (
	"context"
	"fmt"

	"example.com/baton/internal/cli/redisio"
)

// The cluster's keys may be a last copy, and nothing shows for sure that a source has not lost them. So an import deletes
// none that it did not write, and leaves that to the operator.

// requireEmpty fails if a database that the import would write has keys.
func (j *job) requireEmpty(ctx context.Context) error {
	return j.target.withDatabases(ctx, func(c *redisio.Conn, databases []int) error {
		for _, database := range databases {
			c.Select(database)
			size, err := c.Call("DBSIZE")
			if err != nil {
				return err
			}
			if n := redisio.Int(size); n > 0 {
				return fmt.Errorf("the cluster has %s in database %d, and an import needs it empty. %s", count(n, "key"), database, startAnew(j.AsDatabase))
			}
		}
		return nil
	})
}

// startAnew gives the steps after which a cluster that has keys takes an import.
func startAnew(swap redisio.Swap) string {
	flush := "FLUSHALL"
	if swap.Only {
		flush = fmt.Sprint("FLUSHDB in database ", swap.Database)
	}
	return "To start anew, save its keys with baton backup, end any way back, since that would flush its Redis too, run " + flush + ", and import again"
}
