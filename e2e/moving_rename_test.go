//go:build interop

package e2e_test

import (
	"testing"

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
