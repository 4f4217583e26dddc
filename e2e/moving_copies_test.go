//go:build interop

package e2e_test

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func (m *move) pushMany(c *redis.Client, key string, thousands int) {
	for range thousands {
		m.do(c, "RPUSH "+key+strings.Repeat(" "+strings.Repeat("x", 60), 1000))
	}
}

func (m *move) save(s source) (path string) {
	m.do(s.client, "SAVE")
	return filepath.Join(s.client.ConfigGet(m.ctx, "dir").Val()["dir"], "dump.rdb")
}

func TestAnImportThatEndsDuringACopyLeavesTheKeyWhole(t *testing.T) {
	const length = 600_000 // too much for one record
	m := newMove(t)
	app := m.baton(0)
	for _, end := range []string{"a kill", "a flush"} {
		s := m.source()
		m.pushMany(s.client, "queue", length/1000)
		importing := m.importing(s)
		keys := app.DBSize(m.ctx).Val()
		m.do(s.client, "SORT queue BY nosort STORE queue", "LSET queue 0 copied") // Baton lacks SORT
		for app.DBSize(m.ctx).Val() == keys && succeeds(app.LIndex(m.ctx, "queue", 0).Result())(t) != "copied" {
			runtime.Gosched()
		}
		if end == "a kill" {
			importing.signal(syscall.SIGKILL)
			importing.fails("")
		} else {
			m.do(s.client, "FLUSHALL")
			if importing.fails("before deleting anything"); app.DBSize(m.ctx).Val() != keys {
				t.Errorf("it has left %q", app.Keys(m.ctx, "*").Val())
			}
		}
		if n := app.LLen(m.ctx, "queue").Val(); n != length {
			t.Errorf("after %s, %d elements are left", end, n)
		}
	}
}

func TestAValueThatIsRefusedHalfwayReplacesNothing(t *testing.T) {
	m := newMove(t)
	app, first, s := m.baton(1), m.source(), m.source()
	m.do(app, "SET first 1")
	m.cli("limit", "1", "1MiB")
	wantOld := func(when string) {
		if got := app.LRange(m.ctx, "queue", 0, 1).Val(); fmt.Sprint(got) != "[old]" {
			t.Errorf("after %s, the list starts with %q", when, got)
		}
	}
	m.do(s.client, "RPUSH queue old")
	m.do(app, "FLUSHDB")
	importing := m.following([]string{"import", "--as-database", "1", s.url})
	m.do(s.client, "SET part "+strings.Repeat("x", 2000), "RPUSH many"+strings.Repeat(" art", 20_000), "SORT many BY nosort GET p* STORE queue")
	importing.fails("OOM")
	wantOld("a copy")

	m.do(first.client, "RPUSH queue old")
	m.do(app, "FLUSHDB")
	m.refuses("OOM", "import", "--as-database", "1", m.save(first), m.save(s))
	wantOld("a later file")
}

func TestTheWayBackPatchesNoHyperLogLog(t *testing.T) {
	m := newMove(t)
	s, app := m.source("--hll-sparse-max-bytes", "10000"), m.baton(0)
	count := func(c *redis.Client, from, to int) {
		var elements []any
		for n := from; n < to; n++ {
			elements = append(elements, n)
		}
		m.must(c.PFAdd(m.ctx, "visitors", elements...).Err())
	}
	count(s.client, 0, 3000) // sparse
	count(app, 0, 3000)      // dense
	m.lock(s.client)
	m.says("is sealed", "import", "--verify", "--seal", s.url)
	for n := 3000; n < 3020; n++ {
		count(app, n, n+1)
	}
	m.cli(untilNow(wayBack("back", s.url))...)
	m.wantSame("after the way back", m.contents(s.client), m.contents(app))
}

// replaceAsEarlierReleasesDid deletes a database's keys in the way of their `import --replace`.
func (m *move) replaceAsEarlierReleasesDid(c *redis.Client) {
	for _, key := range succeeds(c.Keys(m.ctx, "*").Result())(m.t) {
		succeeds(c.TxPipelined(m.ctx, func(p redis.Pipeliner) error {
			p.Do(m.ctx, "PEXPIREAT", key, int64(249_500_000_000_000))
			return p.Del(m.ctx, key).Err()
		}))(m.t)
	}
}

func TestImportDeletesNoKeyThatTheClusterHad(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(2)
	m.do(app, "SET cart last-copy")
	m.do(s.client, "SET session 1") // as if it had been emptied, and written again
	m.refuses("unknown flag", "import", "--replace", "--until", "now", s.url)
	m.refuses("run FLUSHALL", "import", "--mirror", "--until", "now", s.url)
	m.refuses("run FLUSHDB in database 2", "import", "--as-database", "2", "--until", "now", s.url)
	if app.Get(m.ctx, "cart").Val() != "last-copy" || m.baton(0).DBSize(m.ctx).Val() != 0 {
		t.Error("the cluster has changed")
	}
	m.do(app, "FLUSHALL")
	m.says("loaded 1 key", "import", "--until", "now", s.url)
}

func TestTheWayBackCopiesNothingFromBeyondAnImport(t *testing.T) {
	for _, database := range []int{0, 3} {
		m := newMove(t)
		s, app := m.source(), m.baton(database)
		back := m.cutOver(s)
		c := wire.Dial(t, m.gateway, 2)
		succeeds(c.Do("SELECT", fmt.Sprint(database)))(t)
		fillLarge(c, "list", "{k}old")
		m.cli(back...)
		m.do(app, "RENAME {k}old {k}new")
		m.fill(app, "{k}later", 100, 500_000) // more than the way back reads ahead
		m.replaceAsEarlierReleasesDid(app)
		m.refuses("import --replace", back...)
		if m.dial(s.Addr, redisPassword, database).Exists(m.ctx, "{k}old", "{k}new").Val() != 1 {
			t.Errorf("Redis has lost the list in database %d", database)
		}
	}
}

func TestImportRefusesTheBaseOfAnAppendOnlyFile(t *testing.T) {
	m := newMove(t)
	s := m.source(appendOnly...)
	m.do(s.client, "SET cart 1")
	saved := m.save(s)
	m.refuses("lacks the writes since", "import", succeeds(filepath.Glob(filepath.Dir(saved) + "/appendonlydir/*.rdb"))(t)[0])
	m.says("loaded 1 key", "import", saved)
}

func (m *move) awaitPSYNC(c *redis.Client) {
	soon(m.t, "it to ask for a snapshot", func() bool { return strings.Contains(c.Info(m.ctx, "replication").Val(), "wait_bgsave") })
}

func TestImportIntoAnEmptyClusterLoadsWhatItHasBeforeItFails(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 2})
	cluster, sharded := m.startRedisCluster(1, "--repl-diskless-sync-delay", "600")
	m.fill(sharded, "cart:", 100, 1)
	importing := m.start("import", "redis://baton@"+cluster.Servers[0].Addr)
	m.awaitPSYNC(cluster.Clients[0])
	m.Nodes()[0].Freeze()
	for _, server := range cluster.Clients {
		m.do(server, "CONFIG SET repl-diskless-sync-delay 0")
	}
	for _, server := range cluster.Clients {
		soon(t, "the snapshot", func() bool { return strings.Contains(server.Info(m.ctx, "replication").Val(), "state=online") })
	}
	m.awaitSurveys(cluster.Clients[0])
	m.do(cluster.Clients[0], "CLUSTER SETSLOT 0 MIGRATING "+cluster.Clients[1].ClusterMyID(m.ctx).Val())
	importing.await("moving slots")
	m.Nodes()[0].Thaw()
	importing.fails("moving slots")
	if got := m.baton(0).DBSize(m.ctx).Val(); got != 100 {
		t.Errorf("the cluster has %d keys", got)
	}
}

func TestImportLoadsTheFileThatItChecked(t *testing.T) {
	m := newMove(t)
	first, s, app := m.source(), m.source(), m.baton(0)
	m.do(s.client, "SET cart 1")
	m.fill(first.client, "order:", 200_000, 1)
	importing := m.start("import", m.save(first), m.save(s))
	soon(t, "the first file's keys", func() bool { return app.DBSize(m.ctx).Val() > 0 })
	m.do(s.client, "FLUSHALL", "SAVE")
	if m.must(importing.wait()); app.Get(m.ctx, "cart").Val() != "1" {
		t.Error("the last copy is gone")
	}
}

func TestImportThatIsStoppedBeforeItsSnapshotSaysThatItChangedNothing(t *testing.T) {
	m := newMove(t)
	s := m.source("--repl-diskless-sync-delay", "600")
	importing := m.start("import", s.url)
	m.awaitPSYNC(s.client)
	importing.signal(syscall.SIGTERM)
	importing.fails("the cluster is as it was")
}
