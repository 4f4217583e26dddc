//go:build interop

package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/changes"
)

// idleMembers join the way back's name as processes that are too slow to do anything.
func (m *move) idleMembers(n int) (leave func()) {
	var members []*changes.Consumer
	for range n {
		c := succeeds(changes.Follow(m.ctx, changes.Config{Addrs: m.Addrs(), Name: "back", From: changes.Snapshot, StallLimit: time.Hour}))(m.t)
		m.t.Cleanup(c.Close)
		m.must(c.AwaitPositions(m.ctx))
		members = append(members, c)
	}
	return func() {
		for _, c := range members {
			c.Close()
		}
	}
}

// setEverywhere writes a key to each partition.
func (m *move) setEverywhere(value string) (keys []string) {
	for p, n := 0, len(m.status().Partitions); p < n; p++ {
		keys = append(keys, keyOn(p, n))
		m.do(m.baton(0), fmt.Sprint("SET ", keys[p], " ", value))
	}
	return keys
}

func TestAWayBackThatIsSharedVouchesForEveryShare(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := append(m.cutOver(s), "--database", "0")
	m.setEverywhere("old")
	m.cli(back...)
	leave := m.idleMembers(1)
	m.setEverywhere("new")
	following := m.start(back...)
	soon(t, "the end of its own share", func() bool { return following.said("other processes") || len(following.exited) > 0 })
	leave()
	m.must(following.wait())
	m.wantSame("at its exit", m.contents(s.client), m.contents(m.baton(0)))
}

func TestAWayBackCatchesUpBesideAProcessWhoseChangesAreAllFilteredOut(t *testing.T) {
	m := newMove(t)
	back := fillBack("back", m.target().url, "--prefix", "live:")
	m.following(back)
	m.setEverywhere("draft")
	m.must(m.start(untilNow(back)...).wait())
}

func TestAWayBackWritesNothingAfterALossThatItsShareDoesNotShow(t *testing.T) {
	for _, hidden := range []string{"by other processes", "by an outage"} {
		t.Run(hidden, func(t *testing.T) {
			m := newMoveWith(t, frail)
			s := m.target()
			back := untilNow(fillBack("back", s.url, "--database", "0"))
			keys := m.setEverywhere("old")
			m.cli(back...)
			m.do(s.client, "SAVE")
			m.must(s.Restart(m.ctx)) // which loses nothing
			m.do(m.baton(0), "SET "+keys[1]+" lost")
			m.refuses("has caught up, but", back...)
			m.must(s.Restart(m.ctx))
			m.setEverywhere("new")

			var following *background
			if node := m.Named(m.status().Partitions[1].Active); hidden == "by an outage" {
				node.Kill()
				following = m.start(back...)
				soon(t, "its start", func() bool {
					return following.said("held up") || slices.Contains(s.client.MGet(m.ctx, keys...).Val(), "new")
				})
				m.must(node.Restart(m.ctx))
			} else {
				m.idleMembers(3)
				following = m.start(back...)
			}
			following.fails("has lost changes")
			if values := succeeds(m.asOwner(s.Addr).MGet(m.ctx, keys...).Result())(t); slices.Contains(values, "new") {
				t.Errorf("Redis has %v", values)
			}
		})
	}
}
