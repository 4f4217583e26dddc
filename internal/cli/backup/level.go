package backup

import (
	"context"
	"fmt"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// noteLevel sets the backup's format level, once its files are written: an upgrade may have been finished meanwhile.
// The node that answers may not have heard of the raise, but it has then at least stamped its folder.
func (m *Manifest) noteLevel(ctx context.Context, source *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := source.Watch(ctx, func(status *admin.Status, _ error) bool {
		if status == nil || status.Cluster != m.Cluster {
			return false
		}
		m.Level = max(status.Level, format.Oldest)
		if u := status.Upgrade; u != nil && u.Finishing {
			m.Level = u.To
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("ask cluster %s for its format level: %w", m.Cluster, err)
	}
	return nil
}

// levelOn returns the level at which the backup is restored onto some nodes: the latest that all of them know.
func (m *Manifest) levelOn(nodes []admin.Node) (format.Level, error) {
	level, needed := format.Latest, max(m.Level, format.Oldest)
	for _, n := range nodes {
		level = min(level, n.MaxLevel.Stated())
		if level < needed {
			return 0, fmt.Errorf("the restore needs format level %d, and the release on %s knows only %d: upgrade that node", needed, n.Addr, level)
		}
	}
	return level, nil
}
