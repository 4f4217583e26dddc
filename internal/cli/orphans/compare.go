package orphans

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Compare sets aside the orphans of a stopped node, which would have done so itself if it could rejoin the cluster.
func Compare(ctx context.Context, c *client.Client, dir string, log *slog.Logger) error {
	status, err := c.StatusOfAllDatabases(ctx)
	if err != nil {
		return err
	}
	if _, err := os.Stat(dir); err != nil { // or Open would make it
		return err
	}
	h, err := system.Open(dir, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	defer h.Close()
	used := status.AllPartitions()
	folder, err := newShadow(h.Disk())
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	err = node.SetAsideOrphans(shadowedHost{h, folder}, h.Disk(), log, status.Cluster, func(own *partition.Copy) (bool, error) {
		i := slices.IndexFunc(used, func(row admin.Partition) bool { return row.ID == int(own.ID()) })
		if i < 0 {
			return own.OrphanedBy(nil, true), nil
		}
		active, err := failoverLog(ctx, c, own.ID())
		return err == nil && own.OrphanedBy(active, used[i].Recovered != 0), err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	return nil
}

func failoverLog(ctx context.Context, c *client.Client, p record.PartitionID) (log record.FailoverLog, err error) {
	var branches []admin.Branch
	if err := c.Do(ctx, admin.Request{Op: admin.OpLog, Partition: int(p)}, &branches); err != nil {
		return nil, fmt.Errorf("partition %d: %w", p, err)
	}
	if len(branches) == 0 { // as on an empty disk, which says nothing of what the cluster has
		return nil, fmt.Errorf("partition %d: its active has no log yet", p)
	}
	for _, b := range branches {
		id, err := record.ParseBranchID(b.ID)
		if err != nil {
			return nil, err
		}
		recovery, err := record.ParseBranchID(cmp.Or(b.Recovery, "0"))
		if err != nil {
			return nil, err
		}
		log = append(log, record.Branch{ID: id, Seq: record.Seq(b.Seq), Lossy: recovery != 0, PrunedLoss: recovery})
	}
	return log, nil
}
