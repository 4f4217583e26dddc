//go:build interop

package e2e_test

import (
	"strings"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/testing/testcluster"
)

func TestACollectionThatIsTooLargeToDumpIsSealed(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 1})
	s := m.source("--rdbcompression", "no")
	for i := range 520 {
		m.must(s.client.HSet(m.ctx, "index", i, strings.Repeat("x", 1<<20)).Err())
	}
	m.cutOver(s)
	m.do(m.baton(0), "HSET index 519 other")
	m.refuses("differ in 1 key", "import", "--verify", s.url)
}

func TestACollectionHasTheSameDigestInPages(t *testing.T) {
	m := newMove(t)
	app := m.baton(0)
	m.fillBoundaries(app, "key", 1)
	m.fillTimeline(app, "holed", true)
	c := succeeds(redisio.Dial(m.ctx, m.gateway, client.Login{}, redisio.DefaultPatience))(t)
	for _, key := range succeeds(app.Keys(m.ctx, "*").Result())(t) {
		if app.Type(m.ctx, key).Val() == "string" {
			continue
		}
		redisio.Fetch{}.Ask(c, []byte(key))
		whole := succeeds(redisio.DigestOfHeld(succeeds(redisio.Fetch{}.Take(c))(t), 0))(t)
		if why := redisio.Difference(whole, succeeds(c.DigestInPages(redisio.Key{Name: []byte(key)}, 0))(t), 0); why != "" {
			t.Errorf("%s: %s", key, why)
		}
	}
}
