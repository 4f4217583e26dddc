package operator

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

func TestNoWayBackIsOfferedWhileANodeMayHaveBeenStamped(t *testing.T) {
	upgraded := admin.Node{Name: "a", Program: admin.Program{Version: "new", MaxLevel: format.Latest}}
	for offered, other := range map[bool]admin.Node{true: upgraded, false: {Name: "silent"}} {
		status, out := &admin.Status{Level: format.Oldest, Nodes: []admin.Node{upgraded, other}}, &strings.Builder{}
		status.Upgrade = status.PlanUpgrade()
		if printUpgrade(out, status); strings.Contains(out.String(), "can still go back") != offered {
			t.Errorf("it says:\n%s", out)
		}
	}
}
