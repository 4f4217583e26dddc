package operator

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cluster/admin"
)

// LimitDatabase sets a database's memory limit, or removes it if that is 0.
func (o *Operator) LimitDatabase(ctx context.Context, database int, bytes int64) error {
	if err := o.request(ctx, admin.Request{Op: admin.OpDatabase, Database: database, MemoryLimit: &bytes}, nil); err != nil {
		return err
	}
	if bytes == 0 {
		o.printf("database %d has no memory limit of its own\n", database)
	} else {
		o.printf("database %d refuses writes that add data once it holds %s\n", database, humanize.IBytes(uint64(bytes)))
	}
	return nil
}

func databaseRows(s *admin.Status) [][]string {
	rows := [][]string{{"DATABASE", "PARTITION", "ACTIVE", "KEYS", "MEMORY", "LIMIT"}}
	for _, d := range s.Databases {
		var keys, memory, limit, used string
		if !d.Withheld {
			keys, memory = humanize.Comma(d.Keys), humanize.IBytes(uint64(d.MemoryBytes))
			used = fmt.Sprintf(" (%d%% used)", 100*d.MemoryBytes/max(d.MemoryLimit, 1))
		}
		if d.MemoryLimit > 0 {
			limit = humanize.IBytes(uint64(d.MemoryLimit)) + used
		}
		rows = append(rows, []string{fmt.Sprint(d.Number), fmt.Sprint(d.Partition.ID), d.Partition.Active, keys, memory, limit})
	}
	return rows
}
