package operator

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/eviction"
)

// LimitDatabase sets a database's memory limit, or removes it if that is 0. Its eviction stays as it is unless evicts is given.
func (o *Operator) LimitDatabase(ctx context.Context, database int, bytes int64, evicts *eviction.Policy) error {
	s, err := o.Client.Status(ctx)
	if err != nil {
		return err
	}
	policy := eviction.None
	for _, d := range s.Databases {
		if d.Number == database {
			policy = d.Evicts
		}
	}
	if policy = *cmp.Or(evicts, &policy); policy != eviction.None && s.Level < format.Level5 { // an old controller would ignore it
		return fmt.Errorf("eviction needs format level %d: run baton upgrade", format.Level5)
	}
	if err := o.request(ctx, admin.Request{Op: admin.OpDatabase, Database: database, MemoryLimit: &bytes, Evicts: evicts}, nil); err != nil {
		return err
	}
	switch size := humanize.IBytes(uint64(bytes)); {
	case policy != eviction.None && bytes == 0:
		o.printf("database %d evicts by %s when one of its nodes is short of memory\n", database, policy)
	case policy != eviction.None:
		o.printf("database %d evicts by %s once it holds %s, or when one of its nodes is short of memory\n", database, policy, size)
	case bytes == 0:
		o.printf("database %d has no memory limit of its own\n", database)
	default:
		o.printf("database %d refuses writes that add data once it holds %s\n", database, size)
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
		limit = strings.TrimSpace(limit + " " + string(d.Evicts))
		rows = append(rows, []string{fmt.Sprint(d.Number), fmt.Sprint(d.Partition.ID), d.Partition.Active, keys, memory, limit})
	}
	return rows
}
