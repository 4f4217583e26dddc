package node

import (
	"errors"
	"fmt"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// program describes the program that the node runs.
func (n *Node) program() admin.Program {
	return admin.Program{Version: n.cfg.Version, MaxLevel: format.Latest}
}

// finishUpgrade stamps this node's folder, if every node and gateway is ready. The rest follows by itself.
func (m *member) finishUpgrade(despite []string) error {
	s := m.sharedStatus(false)
	switch u := s.PlanUpgrade(despite...); {
	case u == nil:
		return nil
	case !u.Finishing && len(u.Left) > 0:
		return errors.New("the upgrade cannot be finished yet: " + strings.Join(u.Left, "; "))
	case !u.Finishing && (s.Controller == "" || !m.current.Load()): // its map may lack some nodes
		return admin.ErrRetry
	}
	if err := m.folder.Stamp(s.Upgrade.To); err != nil {
		return fmt.Errorf("stamp the folder of %s: %w", m.cfg.Name, err)
	}
	return nil
}

// Stamp raises the level of the node's folder in the background, unless it is that high already.
func (m *member) Stamp(level format.Level) {
	if level <= m.folder.Level() || level > format.Latest {
		return
	}
	if busy := m.folder.stamping.Swap(true); busy {
		return
	}
	m.host.Go(func() {
		defer m.folder.stamping.Store(false)
		err := m.folder.Stamp(level)
		if err != nil {
			m.cfg.Log.Warn("cannot stamp the folder with the new format level, and will keep trying", "error", err)
		}
		for err != nil && !m.stopped.Load() {
			m.host.Sleep(saveRetry)
			err = m.folder.Stamp(level)
		}
	})
}
