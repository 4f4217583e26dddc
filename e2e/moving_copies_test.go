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
	importing := m.following([]string{"import", "--as-database", "1", "--replace", s.url})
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
		m.cli("import", "--replace", m.save(m.source()))
		m.refuses("import --replace", back...)
		if m.dial(s.Addr, redisPassword, database).Exists(m.ctx, "{k}old", "{k}new").Val() != 1 {
			t.Errorf("Redis has lost the list in database %d", database)
		}
	}
}

func TestImportReplacesNothingUntilItHasEverySnapshot(t *testing.T) {
	m := newMove(t)
	cluster, sharded := m.startRedisCluster(1, "--rdbcompression", "no")
	app, last, replace := m.baton(0), cluster.Clients[2], []string{"import", "--replace", "--until", "now", "redis://baton@" + cluster.Servers[0].Addr}
	m.fill(sharded, "new:", 600, 100_000)
	m.fill(app, "old:", 100, 1)
	old := m.contents(app)

	m.do(last, "ACL SETUSER baton -psync")
	m.refuses("NOPERM", replace...)
	m.wantSame("after a refusal", old, m.contents(app))

	m.do(last, "ACL SETUSER baton +psync", "CONFIG SET rdb-key-save-delay 500000")
	importing := m.start(replace...)
	importing.await("msg=loading")
	m.wantSame("halfway through a snapshot", old, m.contents(app))
	m.do(sharded, "APPEND new:1 y", "APPEND new:2 y", "APPEND new:3 y")
	m.do(last, "CONFIG SET rdb-key-save-delay 0", "CLIENT KILL TYPE replica")
	m.must(importing.wait())
	m.wantSame("in the end", m.contents(cluster.Clients...), m.contents(app))
}

func TestImportRefusesTheBaseOfAnAppendOnlyFile(t *testing.T) {
	m := newMove(t)
	s := m.source(appendOnly...)
	m.do(s.client, "SET cart 1")
	saved := m.save(s)
	m.refuses("lacks the writes since", "import", succeeds(filepath.Glob(filepath.Dir(saved) + "/appendonlydir/*.rdb"))(t)[0])
	m.says("loaded 1 key", "import", saved)
}

func TestImportReplacesNothingWithASourceThatHasRestarted(t *testing.T) {
	m := newMove(t)
	s, app := m.source("--repl-diskless-sync-delay", "600"), m.baton(0)
	m.do(s.client, "SET cart 1")
	m.do(app, "SET cart 1")
	importing := m.start("import", "--replace", "--until", "now", s.url)
	m.awaitPSYNC(s.client)
	s.Kill()
	m.must(s.Restart(m.ctx))
	m.do(s.client, "CONFIG SET repl-diskless-sync-delay 0")
	importing.fails("has been restarted")
	if app.Get(m.ctx, "cart").Val() != "1" {
		t.Error("the last copy is gone")
	}
}

func TestImportReplacesNothingWithASourceThatIsFlushedBeforeItsSnapshot(t *testing.T) {
	m := newMove(t)
	s, app := m.source("--repl-diskless-sync-delay", "600"), m.baton(0)
	m.do(s.client, "SET cart 1")
	m.do(app, "SET cart 1")
	importing := m.start("import", "--replace", "--until", "now", s.url)
	m.awaitPSYNC(s.client)
	m.do(s.client, "FLUSHALL")
	m.do(s.client, "CONFIG SET repl-diskless-sync-delay 0")
	importing.fails("flushed")
	if app.Get(m.ctx, "cart").Val() != "1" {
		t.Error("the last copy is gone")
	}
}

func TestImportReplacesNothingWithASourceThatHasLostAllItsKeysSinceItWasAsked(t *testing.T) {
	m := newMove(t)
	app, empty, slow := m.baton(0), m.source(), m.source("--repl-diskless-sync-delay", "600")
	cluster, _ := m.startRedisCluster(1)
	cart := keyOn(0, 3)
	for name, lose := range map[string]func(*redis.Client){
		"reset":               func(c *redis.Client) { m.do(c, "FLUSHALL", "CONFIG RESETSTAT") },
		"deleted":             func(c *redis.Client) { m.do(c, "DEL "+cart+" {"+cart+"}a {"+cart+"}b") },
		"reset and written":   func(c *redis.Client) { m.do(c, "FLUSHALL", "CONFIG RESETSTAT", "SET session 1") },
		"deleted and written": func(c *redis.Client) { m.do(c, "DEL "+cart+" {"+cart+"}a {"+cart+"}b", "SET session 1") },
		"replica for a moment": func(c *redis.Client) { // a sync that is broken off empties it, as DEL does here
			m.do(c, "REPLICAOF "+strings.ReplaceAll(slow.Addr, ":", " "), "REPLICAOF NO ONE", "DEBUG CHANGE-REPL-ID", "DEL "+cart, "SET session 1")
		},
		"slot": func(c *redis.Client) {
			m.do(c, fmt.Sprint("CLUSTER FLUSHSLOT ", c.ClusterKeySlot(m.ctx, cart).Val()), "SET {b} 1")
		},
		"replica": func(c *redis.Client) {
			m.do(c, "REPLICAOF "+strings.ReplaceAll(empty.Addr, ":", " "))
			soon(t, "the sync", func() bool { return strings.Contains(c.Info(m.ctx, "replication").Val(), "master_link_status:up") })
			m.do(c, "REPLICAOF NO ONE", "SET session 1")
		},
	} {
		c, url := cluster.Clients[0], "redis://baton@"+cluster.Servers[0].Addr
		if name != "slot" {
			s := m.source("--enable-debug-command", "yes")
			c, url = s.client, s.url
		} else if *redisProgram != "valkey-server" { // Redis lacks that command
			continue
		}
		m.do(c, "MSET "+cart+" 1 {"+cart+"}a 1 {"+cart+"}b 1", "CONFIG SET repl-diskless-sync-delay 600")
		m.do(app, "SET "+cart+" 1")
		importing := m.start("import", "--replace", "--until", "now", url)
		m.awaitPSYNC(c)
		lose(c)
		m.do(c, "CONFIG SET repl-diskless-sync-delay 0")
		if importing.fails("may have lost keys"); app.Get(m.ctx, cart).Val() != "1" {
			t.Errorf("%s: the last copy is gone", name)
		}
	}
}

func (m *move) awaitPSYNC(c *redis.Client) {
	soon(m.t, "it to ask for a snapshot", func() bool { return strings.Contains(c.Info(m.ctx, "replication").Val(), "wait_bgsave") })
}

func TestImportReplacesKeysWithASourceThatHasOnlyThoseOfAWayBack(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.do(s.client, "SET baton:follow:left 1")
	m.do(m.baton(0), "SET old 1")
	m.says("loaded 0 keys", "import", "--replace", "--until", "now", s.url)
}

func TestImportThatIsStoppedBeforeItsSnapshotTellsOfAFlush(t *testing.T) {
	m := newMove(t)
	s := m.source("--repl-diskless-sync-delay", "600")
	m.do(m.baton(0), "SET cart 1")
	importing := m.start("import", "--replace", s.url)
	m.awaitPSYNC(s.client)
	m.do(s.client, "FLUSHALL")
	importing.signal(syscall.SIGTERM)
	importing.fails("flushed")
}

func TestImportLoadsEverySnapshotThatItHasThoughItsSourceIsFlushed(t *testing.T) {
	for name, c := range map[string]struct {
		old, keys int
		stop      bool
	}{
		"replacing":                {old: 1, keys: 100_000},
		"stopped while it deletes": {old: 30_000, keys: 100, stop: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t)
			cluster, sharded := m.startRedisCluster(1)
			app := m.baton(0)
			m.fill(sharded, "{"+keyOn(0, 3)+"}", c.keys, 1)
			m.do(sharded, "SET "+keyOn(1, 3)+" 1")
			m.fill(app, "old:", c.old, 1)
			importing := m.start("import", "--replace", "redis://baton@"+cluster.Servers[0].Addr)
			soon(t, "an old key to go", func() bool { return app.Exists(m.ctx, "old:0").Val() == 0 || app.DBSize(m.ctx).Val() < int64(c.old) })
			if m.do(cluster.Clients[1], "FLUSHALL"); c.stop {
				_ = importing.cmd.Process.Signal(syscall.SIGTERM) // the flush may have ended it
			}
			importing.fails("flushed")
			if got := app.DBSize(m.ctx).Val(); got != int64(c.keys+1) {
				t.Errorf("the cluster has %d keys", got)
			}
		})
	}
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
	const old = 30_000
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	m.do(s.client, "SET cart 1")
	m.fill(app, "old:", old, 1)
	importing := m.start("import", "--replace", m.save(s))
	soon(t, "an old key to go", func() bool { return app.DBSize(m.ctx).Val() < old })
	m.do(s.client, "FLUSHALL", "SAVE")
	if m.must(importing.wait()); app.Get(m.ctx, "cart").Val() != "1" {
		t.Error("the last copy is gone")
	}
}

func TestImportThatIsStoppedBeforeItsSnapshotSaysThatItChangedNothing(t *testing.T) {
	m := newMove(t)
	s, app := m.source("--repl-diskless-sync-delay", "600"), m.baton(0)
	m.do(app, "SET cart 1")
	importing := m.start("import", "--replace", s.url)
	m.awaitPSYNC(s.client)
	importing.signal(syscall.SIGTERM)
	if importing.fails("the cluster is as it was"); app.Get(m.ctx, "cart").Val() != "1" {
		t.Error("the old key is gone")
	}
}

func TestImportThatStopsAtAFlushSaysThatItHasReplacedKeys(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	m.do(app, "SET old 1")
	m.do(s.client, "SET new 1")
	importing := m.start("import", "--replace", s.url)
	importing.await("msg=following")
	m.do(s.client, "FLUSHALL")
	importing.fails("anything but the keys from before --replace")
}

func TestImportMirrorsASourceThatIsEmptiedBeforeItsSnapshot(t *testing.T) {
	m := newMove(t)
	s, app := m.source("--repl-diskless-sync-delay", "600"), m.baton(0)
	m.do(s.client, "SET cart 1")
	m.do(app, "SET cart 1")
	importing := m.start("import", "--replace", "--mirror", "--until", "now", s.url)
	m.awaitPSYNC(s.client)
	m.do(s.client, "FLUSHALL", "CONFIG SET repl-diskless-sync-delay 0")
	if m.must(importing.wait()); succeeds(app.DBSize(m.ctx).Result())(t) != 0 {
		t.Error("the old key is left")
	}
}
