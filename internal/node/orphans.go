package node

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/store"
)

const noRoomForOrphan = "its disk has no room to set aside changes that were given up, so a copy waits"

// orphanWarnings last until the operator has taken the files away.
func orphanWarnings(nodes []admin.Node) (warnings []string) {
	var orphans, tails []string
	for _, n := range nodes {
		if n.Orphans > 0 {
			orphans = append(orphans, n.Name)
		}
		if n.Tails > 0 {
			tails = append(tails, n.Name)
		}
	}
	warn := func(names []string, changes, flag string) {
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s are set aside on %s: read them there with baton orphans%s, and then move the files away",
				changes, strings.Join(names, ", "), flag))
		}
	}
	warn(orphans, "changes that a recovery gave up", "")
	warn(tails, "changes that a restart, a promotion or damage cut off", " --tails")
	return warnings
}

// SetAsideOrphans loads the folder of a stopped node of a cluster, and sets aside each copy that is orphaned. It then
// fails if the folder is damaged, since any changes may lie beyond the damage.
func SetAsideOrphans(h host.Host, into host.Disk, log *slog.Logger, cluster string, orphaned func(*partition.Copy) (bool, error)) error {
	if !hasJournal(h.Disk()) {
		return errors.New("it is no node's folder, or has lost its journal")
	}
	id, err := newFolder(h, log).open()
	if err != nil {
		return err
	}
	if own := id.Directory.Cluster.String(); own != cluster {
		return fmt.Errorf("it belongs to cluster %s, not to %s", own, cluster)
	}
	env := &partition.Env{Settings: id.Directory.Settings, Arena: store.NewArena(), Log: log, Go: h.Go}
	env.Self.Node = id.Node
	defer env.Arena.Close()
	k, damage, err := keeper.Inspect(keeper.Config{
		Host: h, Env: env, Scheduler: scheduler.New(h, 1, scheduler.NoClients), Log: log,
		Fail: func(err error) { log.Error("the disk has failed", "error", err) },
	})
	if err != nil {
		return err
	}
	for _, c := range k.Copies.All() {
		given, err := orphaned(c)
		if given {
			err = k.SetAside(c, into)
		}
		if err != nil {
			return err
		}
	}
	if len(damage) > 0 {
		return fmt.Errorf("it is damaged, so only the changes before the damage are set aside; read those without --compare: %w", errors.Join(damage...))
	}
	return nil
}
