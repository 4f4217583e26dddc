//go:build interop

package e2e_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestImportBringsThePaddingOfAFailedBitfield(t *testing.T) {
	m := newMove(t)
	for _, last := range []string{"PING", "CONFIG RESETSTAT"} {
		s := m.source()
		m.do(s.client, "SET short x", "SET levelled x", "RPUSH jobs a")
		importing := m.importing(s)
		for _, key := range []string{"short", "new", "levelled"} {
			m.do(s.client, "BITFIELD "+key+" OVERFLOW FAIL SET u2 100 9")
		}
		m.do(s.client, "APPEND levelled y", "SETRANGE levelled 50 z", last) // so its lengths agree again
		m.must(importing.stop())
		m.wantSame("after "+last, m.contents(s.client), m.contents(m.baton(0)))
	}
	importing := m.importing(m.source())
	if m.must(importing.stop()); importing.said("BITFIELD") {
		t.Error("it searched a source that has run no BITFIELD")
	}
}

func TestImportWarnsOfWhatBatonWouldRefuse(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.must(s.client.FunctionLoad(m.ctx, "#!lua name=shop\nredis.register_function('bump', function(keys) return redis.call('INCR', keys[1]) end)").Err())
	m.do(s.client, "CONFIG RESETSTAT")
	importing := m.importing(s)
	m.do(s.client, "MSET a 1 b 2", "DEL a b", "MULTI", "SET {a}1 1", "SET {a}2 1", "EXEC", "CONFIG GET dir", "CLIENT LIST", "SCAN 0")
	if m.must(importing.stop()); importing.said("would fail") {
		t.Error("it warned of requests that Baton takes")
	}
	for _, c := range [][]string{
		{"exec", "MULTI", "SET cart:1 1", "DEL cart:1 loaded", "EXEC"},
		{"exec", "EVAL redis.call('INCR',KEYS[1]);redis.call('INCR',KEYS[2]) 2 cart:1 order:2"},
		{"msetnx", "MSETNX left 1 right 2"},
		{"geoadd", "GEOADD venues 13.4 52.5 opera"},
		{"geosearch", "GEOSEARCH venues FROMLONLAT 13 52 BYRADIUS 99 km"},
		{"fcall", "FCALL bump 1 hits"},
	} {
		name, requests := c[0], c[1:]
		m.do(s.client, "CONFIG RESETSTAT")
		importing = m.importing(s)
		m.do(s.client, append(requests, "SUNION red blue")...)
		m.must(importing.stop())
		for _, want := range []string{`would fail after the cutover" command=` + name, `may fail after the cutover" command=sunion`} {
			if !importing.said(want) {
				t.Errorf("after %q, it did not say: %s", requests, want)
			}
		}
	}
}

func (m *move) migrateAtomically(giver, taker *redis.Client, ranges string) (cancel func()) {
	if strings.Contains(giver.Info(m.ctx, "server").Val(), "valkey_version") {
		m.do(giver, "CLUSTER MIGRATESLOTS SLOTSRANGE "+ranges+" NODE "+taker.ClusterMyID(m.ctx).Val())
		return func() { m.do(giver, "CLUSTER CANCELSLOTMIGRATIONS") }
	}
	m.do(taker, "CLUSTER MIGRATION IMPORT "+ranges)
	return func() { m.do(taker, "CLUSTER MIGRATION CANCEL ALL"); m.do(giver, "CLUSTER MIGRATION CANCEL ALL") }
}

func TestImportKnowsAnAtomicMigrationOfSlots(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1)
	giver, taker, url := cluster.Clients[0], cluster.Clients[1], "redis://"+cluster.Servers[0].Addr
	m.fill(app, "{b}", 2000, 3000) // in slot 3300
	importing := m.start("import", url)
	importing.await("msg=following")
	m.do(giver, "SAVE", "CONFIG SET rdb-key-save-delay 20000")
	cancel := m.migrateAtomically(giver, taker, "0 10 3000 4000")
	importing.fails("moving slots")
	m.refuses("moving slots", "import", "--until", "now", url)
	wantKeys := func(when string, want int64) {
		t.Helper()
		if n := m.baton(0).DBSize(m.ctx).Val(); n != want {
			t.Errorf("%s, there are %d keys", when, n)
		}
	}
	wantKeys("after the refusal", 2000)

	soon(t, "the first keys", func() bool { return strings.Contains(taker.Info(m.ctx, "commandstats").Val(), "cmdstat_set:") })
	m.do(taker, "SAVE")
	file := func(shard int) string {
		return filepath.Join(cluster.Clients[shard].ConfigGet(m.ctx, "dir").Val()["dir"], "dump.rdb")
	}
	m.do(m.baton(0), "FLUSHALL")
	loading := m.start("import", file(1))
	if m.must(loading.wait()); !loading.said(fmt.Sprint([][]int{{0, 10}, {3000, 4000}})) {
		t.Error("it did not name the slots that were moving")
	}
	wantKeys("from the receiving shard's file", 0)
	m.cli("import", file(0), file(1))
	wantKeys("from both files", 2000)

	m.do(giver, "CONFIG SET rdb-key-save-delay 0")
	cancel()
	soon(t, "an import after the migration", func() bool {
		m.do(m.baton(0), "FLUSHALL")
		_, err := m.RunCLI(m.ctx, "import", "--until", "now", url)
		return err == nil
	})
}

func TestImportThatMayNotAskAboutMigrationsStillStopsAtOne(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1)
	for _, c := range cluster.Clients {
		m.do(c, "ACL SETUSER baton -cluster +cluster|nodes")
	}
	giver, taker, url := cluster.Clients[0], cluster.Clients[1], "redis://baton@"+cluster.Servers[0].Addr
	m.fill(app, "{b}", 2000, 3000) // in slot 3300
	importing := m.following([]string{"import", url})
	m.do(giver, "CONFIG SET rdb-key-save-delay 20000")
	m.migrateAtomically(giver, taker, "3000 4000")
	importing.fails("moving slots")
	m.wantSame("after the stop", m.contents(giver), m.contents(m.baton(0)))
}
