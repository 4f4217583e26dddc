package admin

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.com/baton/internal/format"
)

// ReleaseBeforeLevels is the one release that can be in a cluster and does not describe itself.
const ReleaseBeforeLevels = "v0.3.0"

// Program is what a node or a gateway says of the program that it runs.
type Program struct {
	Version string `json:"version"` // its release; empty for a node that did not answer
	// MaxLevel is the latest format level that it knows.
	MaxLevel format.Level `json:"max_level,omitempty"`
	// Obstacle says why its settings would not do at that level, if they would not.
	Obstacle string `json:"obstacle,omitempty"`
}

// Upgrade is the way from a cluster's format level to a later one.
type Upgrade struct {
	To format.Level `json:"to"`
	// Finishing says that there is no way back. The level rises by itself once nothing is left.
	Finishing bool `json:"finishing"`
	// Left is what an operator must do before it can be finished.
	Left []string `json:"left"`
}

// PlanUpgrade returns the way to the latest level, or nil if the cluster is there. It passes over the gateways at some
// hosts. Any user can run one, so only the operator can tell which of them count.
func (s *Status) PlanUpgrade(despite ...string) *Upgrade {
	if s.Level >= format.Latest {
		return nil
	}
	u := &Upgrade{To: format.Latest, Left: []string{}}
	var silent, oldNodes, oldGateways, obstacles []string
	judge := func(name string, p Program, old *[]string) {
		if p.MaxLevel < u.To {
			*old = append(*old, name)
		} else if p.Obstacle != "" {
			obstacles = append(obstacles, fmt.Sprintf("change the settings of %s: %s", name, p.Obstacle))
		}
	}
	for _, n := range s.Nodes {
		u.Finishing = u.Finishing || n.FolderLevel >= u.To
		if n.Version == "" {
			silent = append(silent, n.Name)
		} else {
			judge(n.Name, n.Program, &oldNodes)
		}
	}
	if len(oldNodes) == 0 { // an old node drops what a gateway says of levels
		for _, g := range s.Gateways {
			if host, _, _ := net.SplitHostPort(g.Name); slices.Contains(despite, host) {
				continue
			}
			if g.User != "" {
				g.Name += " (user " + g.User + ")"
			}
			judge(g.Name, g.Program, &oldGateways)
		}
	}
	u.leave("start or remove the nodes that do not answer", silent)
	u.leave("restart these nodes with the new release, one at a time", oldNodes)
	u.leave("restart these gateways with the new release", oldGateways)
	u.Left = append(u.Left, obstacles...)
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
