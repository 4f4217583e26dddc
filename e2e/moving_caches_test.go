//go:build interop

package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// wantWholeOrAbsent returns how many of the source's keys the cache has.
func (m *move) wantWholeOrAbsent(source *redis.Client) (kept int) {
	m.t.Helper()
	inRedis, inBaton := m.contents(source), m.contents(m.baton(1))
	for key, value := range inBaton {
		if value != inRedis[key] {
			m.t.Fatalf("%q is described in %d bytes, and the source's in %d:\n%.200q", key, len(value), len(inRedis[key]), value)
		}
	}
	return len(inBaton)
}

func TestAKeyThatIsImportedIntoACacheIsWholeOrAbsent(t *testing.T) {
	const each = 12
	for limit, fits := range map[string]bool{"6MiB": false, "1GiB": true} {
		t.Run(limit, func(t *testing.T) {
			m := newMoveWith(t, testcluster.Options{Partitions: 4})
			succeeds(m.RunCLI(m.ctx, "limit", "1", limit, "--evict", "allkeys-lru"))(t)
			server := m.startRedis()
			source := m.dial(server.Addr, redisPassword, 0)
			for i := range each {
				m.must(source.Eval(m.ctx, `for n = 1, 1200 do
					local item = n .. ARGV[1]
					redis.call('RPUSH', KEYS[1], item)
					redis.call('HSET', KEYS[2], n, item)
					redis.call('SADD', KEYS[3], item)
					redis.call('ZADD', KEYS[4], n, item)
					redis.call('XADD', KEYS[5], n, 'item', string.rep(item, 9))
				end
				redis.call('EXPIRE', KEYS[1], 3600)
				redis.call('XGROUP', 'CREATE', KEYS[5], 'packers', 0)
				return #redis.call('XREADGROUP', 'GROUP', 'packers', 'ada', 'STREAMS', KEYS[5], '>')`,
					strings.Fields(fmt.Sprintf("list%d plain%[1]d set%[1]d ranks%[1]d stream%[1]d", i)), strings.Repeat("x", 100)).Err())
			}
			succeeds(m.RunCLI(m.ctx, "import", "--as-database", "1", "--until", "now", "redis://"+server.Addr))(t)
			if kept := m.wantWholeOrAbsent(source); (kept == 5*each) != fits {
				t.Errorf("the cache has %d of %d keys", kept, 5*each)
			}
		})
	}
}

func TestAWriteToAnEvictedKeyIsFollowedByAWholeCopy(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Partitions: 4})
	succeeds(m.RunCLI(m.ctx, "limit", "1", "1MiB", "--evict", "allkeys-lru"))(t)
	server := m.startRedis()
	source := m.dial(server.Addr, redisPassword, 0)
	fill := func(prefix string) {
		for i := range 200 {
			m.do(source, fmt.Sprint("HSET ", prefix, i, " page ", strings.Repeat("x", 10<<10)))
		}
	}
	fill("plain-loaded")
	importing := m.start("import", "--as-database", "1", "redis://"+server.Addr)
	importing.await("msg=following")
	fill("plain-followed")
	for i := range 200 {
		m.do(source, fmt.Sprint("HINCRBY plain-loaded", i, " views 1"), fmt.Sprint("HINCRBY plain-followed", i, " views 1"))
	}
	m.must(importing.stop())
	if kept := m.wantWholeOrAbsent(source); kept == 0 || kept == 400 {
		t.Errorf("the cache has %d keys", kept)
	}
}

func TestAnImportFailsIfItsDatabaseIsMadeACacheMeanwhile(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Partitions: 4})
	importing := m.start("import", "--as-database", "1", "redis://"+m.startRedis().Addr)
	importing.await("msg=following")
	succeeds(m.RunCLI(m.ctx, "limit", "1", "1MiB", "--evict", "allkeys-lru"))(t)
	if err := importing.stop(); err == nil || !importing.said("made a cache") {
		t.Errorf("it ended with %v", err)
	}
}
