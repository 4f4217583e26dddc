package admin

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/baton/internal/format"
)

// Program is what a node or a gateway says of the program that it runs.
type Program struct {
	Version string `json:"version"` // its release; empty for a node that did not answer
	// MaxLevel is the latest format level that it knows.
	MaxLevel format.Level `json:"max_level,omitempty"`
}

// Upgrade is the way from a cluster's format level to a later one.
type Upgrade struct {
	To format.Level `json:"to"`
	// Finishing says that there is no way back. The level rises by itself once nothing is left.
	Finishing bool `json:"finishing"`
	// Left is what an operator must do before it can be finished.
	Left []string `json:"left"`
}

// CheckLevel refuses a level that this release does not know, and a cluster that earlier releases run at level 3. This one
// leaves that level once it has a controller.
func (s *Status) CheckLevel() error {
	stamped := func(n Node) bool { return n.FolderLevel >= format.Oldest }
	if len(s.Partitions) > 0 && s.Level < format.Oldest && !slices.ContainsFunc(s.Nodes, stamped) {
		return format.ErrRetired
	}
	if s.Level > format.Latest {
		return fmt.Errorf("this baton program is too old for a cluster of format level %d: use the nodes' release", s.Level)
	}
	return nil
}

// PlanUpgrade returns the way to the latest level, or nil if the cluster is there. It passes over the gateways at some
// hosts. Any user can run one, so only the operator can tell which of them count.
func (s *Status) PlanUpgrade(despite ...string) *Upgrade {
	if s.Level >= format.Latest {
		return nil
	}
	u := &Upgrade{To: format.Latest, Left: []string{}}
	var silent, oldNodes, oldGateways []string
	for _, n := range s.Nodes {
		u.Finishing = u.Finishing || n.FolderLevel >= u.To
		if n.Version == "" {
			silent = append(silent, n.Name)
		} else if n.MaxLevel < u.To {
			oldNodes = append(oldNodes, n.Name)
		}
	}
	for _, g := range s.Gateways {
		if host, _, _ := net.SplitHostPort(g.Name); slices.Contains(despite, host) || g.MaxLevel >= u.To {
			continue
		}
		if g.User != "" {
			g.Name += " (user " + g.User + ")"
		}
		oldGateways = append(oldGateways, g.Name)
	}
	u.leave("start or remove the nodes that do not answer", silent)
	u.leave("restart these nodes with the new release, one at a time", oldNodes)
	u.leave("restart these gateways with the new release", oldGateways)
	return u
}

func (u *Upgrade) leave(task string, names []string) {
	if len(names) > 0 {
		u.Left = append(u.Left, task+": "+SomeOf(names))
	}
}

// SomeOf lists names for a sentence, and counts those that would make it too long.
func SomeOf(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
