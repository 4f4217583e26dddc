package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/partmap"
)

// A cluster is not settled while a node is joining, so one that never starts must not stay so.
func TestNodeThatNeverReportsIsJoiningOnlyForTheGracePeriod(t *testing.T) {
	o := newBoard(a, b, c)
	o.run(o.RebuildAfter)
	o.Submit(&Request{Join: &partmap.Node{Profile: partmap.Profile{Name: "f", PeerAddr: "f"}, Boot: 1}, Done: func(Result, error) {}})
	if o.run(o.RebuildAfter - time.Second); !o.m.NodeNamed("f").Joining {
		t.Error("it is given up too soon")
	}
	if o.run(2 * time.Second); o.m.NodeNamed("f").Joining {
		t.Error("it is never given up")
	}
}
