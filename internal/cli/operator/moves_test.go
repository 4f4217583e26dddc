package operator

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
)

func TestAMoveWaitsOnlyForCopiesThatCanCome(t *testing.T) {
	const full = "its disk is full"
	for name, test := range map[string]struct {
		to      string
		third   admin.Node
		pending []string
		done    bool
		says    string
	}{
		"another node is down":      {to: "a", done: true},
		"its disk is full":          {to: "a", third: admin.Node{Up: true, Problem: full}, done: true},
		"it is about to be filled":  {to: "a", third: admin.Node{Up: true}},
		"it is being filled":        {to: "a", third: admin.Node{Up: true, Problem: "its clock is off"}, pending: []string{"c"}},
		"the target's disk is full": {to: "c", third: admin.Node{Up: true, Problem: full}, says: "waiting for c: " + full},
	} {
		test.third.Name = "c"
		status := &admin.Status{
			Nodes:      []admin.Node{{Name: "a", Up: true}, {Name: "b", Up: true}, test.third, {Name: "uninvolved"}},
			Partitions: []admin.Partition{{Plan: []string{"a", "b", "c"}, Active: "a", Replicas: []string{"b"}, Pending: test.pending, Serving: true}},
		}
		if line, done := progress(admin.Request{Op: admin.OpMove, Node: test.to}, status); done != test.done || !strings.Contains(line, test.says) {
			t.Errorf("%s: done is %t, with %q", name, done, line)
		}
	}
}
