package node

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/format"
)

// program describes the program that the node runs.
func (n *Node) program() admin.Program {
	p := admin.Program{Version: n.cfg.Version, MaxLevel: format.Latest}
	if err := n.cfg.mayRunAt(format.Latest); err != nil {
		p.Obstacle = err.Error()
	}
	return p
}

// findPrograms fills in the censuses that name no program. Each is from a node of release 0.3, or has been passed on
// by one, which drops the fields that it does not know. Asking directly tells those apart.
func (m *member) findPrograms(censuses []*agent.Census) {
	unnamed := map[partmap.NodeID]*agent.Census{}
	q := agent.Request{Scope: agent.Named}
	for _, c := range censuses {
		if c.Program == nil {
			unnamed[c.Node], q.Nodes = c, append(q.Nodes, c.Node)
		}
	}
	if len(unnamed) == 0 {
		return
	}
	for _, direct := range m.agent.Call(m.Self(), q).Censuses {
		if c := unnamed[direct.Node]; c != nil {
			c.Program = cmp.Or(direct.Program, &admin.Program{Version: admin.ReleaseBeforeLevels, MaxLevel: format.Level3})
			c.FolderLevel, c.Gateways, c.SharedDigest = direct.FolderLevel.Stated(), direct.Gateways, direct.SharedDigest
		}
	}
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
