//go:build interop

package e2e_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// unholdableGroup has too long a name, so an import leaves its stream out.
var unholdableGroup = strings.Repeat("g", 2000)

// timeline describes a Redis stream by what Redis tells its replicas: the entries, and each group's place and pending entries.
func (m *move) timeline(c redis.Cmdable, key string) string {
	entries := c.XRange(m.ctx, key, "-", "+").Val()
	text := fmt.Sprintf("%d entries %.8x up to %s", len(entries), sha256.Sum256(fmt.Append(nil, entries)), succeeds(c.XInfoStream(m.ctx, key).Result())(m.t).LastGeneratedID)
	for _, g := range succeeds(c.XInfoGroups(m.ctx, key).Result())(m.t) {
		var owners []string
		for _, p := range c.XPendingExt(m.ctx, &redis.XPendingExtArgs{Stream: key, Group: g.Name, Start: "-", End: "+", Count: 1 << 30}).Val() {
			owners = append(owners, p.ID, p.Consumer)
		}
		text += fmt.Sprintf(", %q at %s has %d pending %.8x", g.Name, g.LastDeliveredID, g.Pending, sha256.Sum256(fmt.Append(nil, owners)))
	}
	return text
}

// fillTimeline makes one that takes many commands to write, and many pieces of a snapshot.
func (m *move) fillTimeline(c *redis.Client, key string, dropPending bool) {
	succeeds(c.Pipelined(m.ctx, func(p redis.Pipeliner) error {
		for i := range 20_000 {
			p.XAdd(m.ctx, &redis.XAddArgs{Stream: key, ID: fmt.Sprint(1+i/3, "-", i%3), Values: []any{"n", i, "pad", strings.Repeat("x", 100)}})
		}
		return nil
	}))(m.t)
	m.do(c, "XGROUP CREATE "+key+" mail 0", "XGROUP CREATE "+key+" audit $", "XREADGROUP GROUP mail ann COUNT 3000 STREAMS "+key+" >",
		"XREADGROUP GROUP mail bo COUNT 3000 STREAMS "+key+" >", "XACK "+key+" mail 5-0 1500-1", "EXPIRE "+key+" 5000")
	if dropPending {
		m.do(c, "XTRIM "+key+" MINID 200", "XDEL "+key+" 300-1 1400-2")
	}
}

func TestLargeRedisStreamsMoveInAndBack(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	same := func(when string) { m.wantSame(when, m.contents(s.client), m.contents(app)) }
	m.fillTimeline(s.client, "whole", false)
	m.fillTimeline(s.client, "holed", true)
	m.lock(s.client)
	m.cli("import", "--seal", "--until", "now", s.url)
	same("after the import")

	m.fillTimeline(app, "later", true)
	m.do(app, "XGROUP DELCONSUMER whole mail ann", "XAUTOCLAIM holed mail cy 0 0 COUNT 1000", "XGROUP DESTROY holed audit", "COPY later {later}2")
	m.cli(untilNow(wayBack("back", s.url))...)
	same("after the changes")

	empty := m.source()
	m.lock(empty.client)
	m.cli("follow", "--from", "snapshot", "--until", "now", "--redis", empty.url)
	m.wantSame("after a snapshot", m.contents(empty.client), m.contents(app))
}

func TestTheWayBackCarriesAnEntryOfThousandsOfFields(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	add := func(key string, fields int) { m.do(app, "XADD "+key+" *"+strings.Repeat(" f v", fields)) }
	m.do(s.client, "XADD small 1 f v", "XADD odd 1 f "+strings.Repeat("x", 16_378))
	m.fillTimeline(s.client, "large", true)
	back := m.cutOver(s)
	for _, key := range []string{"small", "odd", "large", "new"} {
		add(key, 40_000)
		add(key, 1)
	}
	for _, fields := range around(3949, 3951, 3999) {
		add(fmt.Sprint(fields), 1)
		add(fmt.Sprint(fields), fields)
	}
	m.cli(back...)
	m.wantSame("after the changes", m.contents(s.client), m.contents(app))

	empty := m.target()
	m.backUp() // so the nodes' snapshots have the keys
	m.cli(untilNow(fillBack("fill", empty.url))...)
	m.wantSame("after a snapshot", m.contents(empty.client), m.contents(app))
	m.says("the two agree", "import", "--verify", empty.url)
}

func TestTheWayBackKeepsAGroupsLag(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	back := m.cutOver(s)
	m.fillTimeline(app, "{x}new", false)
	m.do(app, "XREADGROUP GROUP mail cy COUNT 13900 NOACK STREAMS {x}new >", "XGROUP DELCONSUMER {x}new mail ann", "XTRIM {x}new MAXLEN 17000", "RENAME {x}new {x}jobs")
	m.cli(back...)
	empty := m.target()
	m.backUp()
	m.cli(untilNow(fillBack("fill", empty.url))...)
	for _, c := range []*redis.Client{app, s.client, empty.client} {
		if g := succeeds(c.XInfoGroups(m.ctx, "{x}jobs").Result())(t)[1]; g.EntriesRead != 19_900 || g.Lag != 100 {
			t.Errorf("%v has the group %+v", c, g)
		}
	}
}
