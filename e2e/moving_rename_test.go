//go:build interop

package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestTheWayBackFollowsALargeRename(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	m.do(s.client, "SET {k}other 1")
	back := m.cutOver(s)
	fillLarge(wire.Dial(t, m.gateway, 2), "list", "{k}old")
	m.cli(back...)
	m.do(app, "RENAME {k}old {k}new", "RPUSH {k}new last")
	m.cli(back...)
	m.wantSame("after the rename", m.contents(s.client), m.contents(app))
}

func TestTheWayBackFollowsALargeRenameIntoItsPrefix(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 1})
	s, app, node := m.source(), m.baton(0), m.dial(m.Addrs()[0], "", 0)
	back := append(m.cutOver(s), "--prefix", "live:")
	fillLarge(wire.Dial(t, m.gateway, 2), "list", "draft:{k}")
	m.cli(back...)
	m.do(node, "CHANGES.OPEN 0 NOW PREFIX live: ACCEPT rename ACCEPT rename-in")
	m.do(app, "RENAME draft:{k} live:{k}", "RPUSH live:{k} last")
	m.cli(back...)
	m.wantSame("after the rename", m.contents(s.client), m.contents(app))
	if events := fmt.Sprint(node.Do(m.ctx, "CHANGES.READ", "BLOCK", 10_000).Val()); !strings.Contains(events, "rename") || strings.Contains(events, "draft") {
		t.Errorf("a consumer of the prefix got %.300s", events)
	}
}
