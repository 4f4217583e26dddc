//go:build interop

package e2e_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

func wayBack(name, url string, flags ...string) []string {
	return append([]string{"follow", "--name", name, "--from", "now", "--redis", url}, flags...)
}

func (m *move) following(args []string) *background {
	m.t.Helper()
	b := m.start(args...)
	b.await("msg=following")
	return b
}

func untilNow(args []string) []string { return append(args[:len(args):len(args)], "--until", "now") }

// restore replaces the cluster by a backup, and the gateway by one that has no ids from before.
func (m *move) restore(backup string) {
	m.restoreInPlace(backup)
	m.gateway, m.clients = succeeds(m.StartGateway(m.ctx, "--timeout", "1m"))(m.t).Addr, [16]*redis.Client{}
}

func TestTheWayBackDeletesNothingThatBatonNeverHad(t *testing.T) {
	m := newMove(t)
	m.restore(m.backUp())
	s := m.source()
	other := m.dial(s.Addr, redisPassword, 5)
	m.fill(s.client, "cart:", 100, 1)
	m.do(s.client, "XADD orders * n 1", "SETRANGE long 17000000 x", "RPUSH jobs a "+strings.Repeat("x", 17<<20))
	m.refuses("left out 3 keys", "import", "--until", "now", s.url)
	m.do(other, "SET theirs 1")
	wantSpared := func(when string) {
		t.Helper()
		if n := s.client.Exists(m.ctx, "orders", "long", "jobs").Val() + other.Exists(m.ctx, "theirs").Val(); n != 4 {
			t.Fatalf("%s, %d of 4 keys are left", when, n)
		}
	}
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	if wantSpared("after the start"); strings.Contains(s.client.Info(m.ctx, "commandstats").Val(), "evalsha") {
		t.Error("a new way back wrote to Redis, though nothing had changed")
	}

	backup := m.backUp()
	m.do(m.baton(0), "SET undone 1")
	m.cli(back...)
	m.restore(backup)
	m.refuses(`such as "undone"`, back...)
	m.cli(append(back, "--mirror")...)
	if wantSpared("after a restore"); s.client.Exists(m.ctx, "undone").Val() != 0 || len(s.client.Keys(m.ctx, "cart:*").Val()) != 100 {
		t.Error("the restore did not reach Redis")
	}
	m.do(m.baton(0), "FLUSHDB")
	m.cli(back...)
	wantSpared("after a flush")

	// This Redis has a key that Baton could have had.
	s = m.source()
	m.do(s.client, "SET theirs 1", "SET second 1", "SET third 1")
	m.do(m.baton(0), "SET first 1", "DEL first", "SET second 1", "SET third 1")
	back = untilNow(wayBack("shared", s.url))
	m.cli(back...)
	m.do(s.client, "RENAME theirs renamed", "DEL second third") // which the snapshot must bring
	m.restore(m.backUp())
	m.refuses(`such as "theirs"`, back...)
	m.refuses(`such as "theirs"`, "follow", "--name", "anew", "--from", "snapshot", "--until", "now", "--redis", s.url)
	if s.client.Exists(m.ctx, "renamed").Val() != 1 {
		t.Error("it is gone")
	}
	m.cli(append(back, "--mirror")...)
	m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
}

func TestTheWayBackKeepsWhatARecoveryGaveUp(t *testing.T) {
	m := &move{depot: newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword}})}
	m.gateway = succeeds(m.StartGateway(m.ctx))(t).Addr
	s, other := m.source(), m.source()
	ways := map[*redis.Client][]string{
		s.client:     untilNow(wayBack("back", s.url)),
		other.client: {"follow", "--position-file", filepath.Join(t.TempDir(), "positions"), "--from", "now", "--until", "now", "--redis", other.url},
	}
	for range 2 {
		for _, back := range ways {
			m.cli(back...)
		}
		m.fill(m.baton(0), "cart:", 100, 1)
	}
	m.Named(m.status().Partitions[0].Active).Kill()
	m.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	m.cli("recover", "--yes")
	for c, back := range ways {
		for range 2 {
			m.refuses("last copy", back...)
		}
		m.refuses("last copy", "follow", "--name", "anew", "--from", "snapshot", "--until", "now", "--redis", "redis://"+c.Options().Addr)
		if n := len(c.Keys(m.ctx, "cart:*").Val()); n != 100 {
			t.Errorf("%d keys are left", n)
		}
		m.cli(append(back, "--mirror")...)
		m.wantSame("with --mirror", m.contents(c), m.contents(m.baton(0)))
	}
}

func TestOneNameGoesBackFromEachDatabase(t *testing.T) {
	m := newMove(t)
	for _, database := range []string{"1", "2"} {
		m.cli(untilNow(wayBack("back", m.source().url, "--as-database", database))...)
	}
}

func TestTheWayBackRefusesASecondCutoverUnderItsOldName(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.do(s.client, "RPUSH jobs a")
	m.cli("import", "--until", "now", s.url)
	m.cli(back...)
	m.do(m.baton(0), "RPUSH jobs b")
	m.cli(back...)
	m.do(s.client, "DEL baton:follow:history")
	m.cli("import", "--replace", "--until", "now", s.url)
	m.refuses("new name", back...)
	m.cli("forget", "back")
	m.cli(back...)
	m.do(m.baton(0), "RPUSH jobs c")
	m.cli(back...)
	m.wantSame("after the second cutover", m.contents(s.client), m.contents(m.baton(0)))
}

// The cluster counts from lower sequences again, which the first cutover's markers would take for repeats.
func TestNoWayBackOfASecondCutoverTrustsTheFirstsMarkers(t *testing.T) {
	m := newMove(t)
	s, empty := m.source(), m.backUp()
	cutOver := func(number string, writes int) {
		run := func() {
			for _, prefix := range []string{"seat", "cart"} {
				m.cli(untilNow(wayBack(prefix+number, s.url, "--prefix", prefix))...)
			}
		}
		run()
		for range writes {
			m.do(m.baton(0), "INCR seat", "INCR cart")
		}
		run()
		m.wantSame("after cutover "+number, m.contents(s.client), m.contents(m.baton(0)))
	}
	cutOver("1", 50)
	m.restore(empty)
	m.do(s.client, "DEL baton:follow:history")
	m.cli("import", "--replace", "--until", "now", s.url)
	cutOver("2", 1)
}

func TestTheWayBackNoticesEveryLoss(t *testing.T) {
	m := newMove(t)
	for i, loss := range []string{"while it is idle", "while it is stopped", "of all", "by eviction", "with a position file and a prefix"} {
		s, prefix := m.source(), fmt.Sprint("cart", i, ":")
		back := wayBack(fmt.Sprint("back", i), s.url)
		if strings.Contains(loss, "file") {
			back = []string{"follow", "--position-file", filepath.Join(t.TempDir(), "positions"), "--prefix", prefix, "--from", "now", "--redis", s.url}
		}
		following := m.following(back)
		if loss != "of all" {
			m.do(s.client, "SAVE")
		}
		m.do(m.baton(0), "SET "+prefix+" 1 EX 3600", "SET elsewhere 1")
		m.awaitKey(s.client, prefix)
		switch loss {
		case "by eviction":
			m.do(s.client, "CONFIG SET maxmemory-policy volatile-lru maxmemory 1")
			soon(t, "the eviction", func() bool { return s.client.Exists(m.ctx, prefix).Val() == 0 })
			m.do(s.client, "CONFIG SET maxmemory 0")
			following.fails("evicted")
		case "while it is idle":
			m.must(s.Restart(m.ctx))
			following.fails("has lost changes")
		default:
			m.must(following.stop())
			m.cli(untilNow(back)...)
			m.must(s.Restart(m.ctx))
		}
		m.refuses("has lost changes", untilNow(back)...)
		m.cli("follow", "--name", fmt.Sprint("anew", i), "--from", "snapshot", "--until", "now", "--redis", s.url)
		m.wantSame("after a loss "+loss, m.contents(s.client), m.contents(m.baton(0)))
	}
}

// keyOn returns a key of a shard of a new cluster.
func keyOn(shard, shards int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("key", i); resp.Slot([]byte(key))*shards/16384 == shard {
			return key
		}
	}
}

func TestTheWayBackNoticesTheLossOfAShard(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1)
	shard := (resp.Slot([]byte("baton:follow:history"))*3/16384 + 1) % 3 // not the ledger's
	back, key := untilNow(wayBack("back", "redis://"+cluster.Servers[0].Addr)), keyOn(shard, 3)
	m.cli(back...)
	m.do(m.baton(0), "SET "+key+" 1")
	m.cli(back...)
	m.awaitKey(app, key)
	m.must(cluster.Servers[shard].Restart(m.ctx))
	m.must(cluster.WaitSettled(m.ctx))
	m.refuses("has lost changes", back...)
}

func TestWaysBackShareARedisButNoKey(t *testing.T) {
	m := newMove(t)
	s := m.source()
	carts, seats := wayBack("carts", s.url, "--prefix", "cart:"), wayBack("seats", s.url, "--prefix", "seat:")
	m.cli(untilNow(carts)...)
	m.cli(untilNow(seats)...)
	m.fill(m.baton(0), "cart:", 200, 1)
	m.fill(m.baton(0), "seat:", 200, 1)
	m.cli(untilNow(seats)...)
	following := m.following(carts)
	soon(t, "the carts", func() bool { return len(s.client.Keys(m.ctx, "cart:*").Val()) == 200 })
	m.wantSame("with two ways back", m.contents(s.client), m.contents(m.baton(0)))

	m.refuses(`"carts" writes some of the same keys`, untilNow(wayBack("more", s.url, "--prefix", "cart:1"))...)
	m.cli("follow", "--name", "anew", "--prefix", "cart:", "--from", "snapshot", "--until", "now", "--redis", s.url)
	following.fails("has taken over")
}

func TestTheWayBackFlushesASlotThatIsMoving(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1)
	tag, from, to := "{"+keyOn(0, 3)+"}", cluster.Clients[0], cluster.Clients[1]
	slot, back := resp.Slot([]byte(tag)), wayBack("back", "redis://"+cluster.Servers[0].Addr)
	following := m.following(back)
	m.do(m.baton(0), "SET "+tag+"moved 1", "SET "+tag+"left 1")
	m.awaitKey(app, tag+"left")
	host, port, _ := net.SplitHostPort(cluster.Servers[1].Addr)
	m.do(to, fmt.Sprint("CLUSTER SETSLOT ", slot, " IMPORTING ", from.ClusterMyID(m.ctx).Val()))
	m.do(from, fmt.Sprint("CLUSTER SETSLOT ", slot, " MIGRATING ", to.ClusterMyID(m.ctx).Val()))
	migrate := func(keys ...string) {
		m.must(from.Do(m.ctx, anys(append([]string{"MIGRATE", host, port, "", "0", "20000", "AUTH", redisPassword, "KEYS"}, keys...))...).Err())
	}
	migrate(tag + "moved")
	m.do(m.baton(0), "FLUSHALL")
	soon(t, "the flush", func() bool { return len(from.Keys(m.ctx, tag+"*").Val()) == 0 })
	time.Sleep(300 * time.Millisecond) // in which the batch must not be accepted
	migrate(from.ClusterGetKeysInSlot(m.ctx, slot, 10).Val()...)
	for _, c := range []*redis.Client{to, from, cluster.Clients[2]} {
		m.do(c, fmt.Sprint("CLUSTER SETSLOT ", slot, " NODE ", to.ClusterMyID(m.ctx).Val()))
	}
	soon(t, "the rest of the flush", func() bool { return len(to.Keys(m.ctx, tag+"*").Val()) == 0 })
	m.must(following.stop())
}

func TestTheWayBackFollowsADatabaseThatIsFirstUsedLater(t *testing.T) {
	m := newMove(t)
	cluster := succeeds(valkey.StartCluster(m.ctx, 1, 1, redisPassword, valkey.Options{Dir: t.TempDir(), Flags: []string{"--cluster-databases", "4"}}))(t)
	t.Cleanup(func() { _ = cluster.Close() })
	back := untilNow(wayBack("back", "redis://"+cluster.Servers[0].Addr))
	m.cli(back...)
	m.do(m.baton(3), "SET job 1")
	m.cli(back...)
	m.wantSame("in database 3", m.contents(m.dial(cluster.Servers[0].Addr, redisPassword, 3)), m.contents(m.baton(3)))
	m.do(m.baton(4), "SET job 1")
	m.refuses("Redis has no such database", back...)
}

func TestTheWayBackResendsWhatItDeletedBeforeARestore(t *testing.T) {
	m := newMove(t)
	s, file := m.source(), filepath.Join(t.TempDir(), "positions")
	back := []string{"follow", "--position-file", file, "--from", "now", "--until", "now", "--redis", s.url}
	m.cli(back...)
	m.fill(m.baton(0), "cart:", 500, 1)
	m.cli(back...)
	backup, positions := m.backUp(), succeeds(os.ReadFile(file))(t)
	m.do(m.baton(0), "FLUSHALL")
	m.cli(back...)
	m.must(os.WriteFile(file, positions, 0o600)) // as if it had been killed before it saved them
	m.restore(backup)
	m.cli(back...)
	m.wantSame("after the flush was undone", m.contents(s.client), m.contents(m.baton(0)))
}

func TestWaysBackOfAReleaseWithoutALedgerCarryOn(t *testing.T) {
	m := newMove(t)
	s, file := m.source(), filepath.Join(t.TempDir(), "positions")
	jobs := []string{"follow", "--position-file", file, "--database", "0", "--prefix", "job", "--from", "snapshot", "--until", "now", "--redis", s.url}
	other := untilNow(wayBack("other", s.url, "--database", "1"))
	m.do(m.baton(0), "RPUSH jobs a")
	m.cli(jobs...)
	m.cli(other...)
	positions := succeeds(os.ReadFile(file))(t)
	m.do(m.baton(0), "RPUSH jobs b")
	m.cli(jobs...)

	// Leave Redis as that release would have, had it been killed before it saved its last position.
	m.must(os.WriteFile(file, positions, 0o600))
	m.do(s.client, "DEL baton:follow:ways{baton:follow:history} baton:follow:places{baton:follow:history}", "SET baton:follow:history "+m.status().History)
	for _, marker := range s.client.Keys(m.ctx, "baton:follow:*:*").Val() {
		m.do(s.client, "RENAME "+marker+" baton:follow"+marker[strings.LastIndex(marker, ":"):])
	}
	m.do(m.baton(1), "SET cart 1")
	m.cli(other...)
	m.cli(jobs...)
	for _, database := range []int{0, 1} {
		m.wantSame("after the upgrade", m.contents(m.dial(s.Addr, redisPassword, database)), m.contents(m.baton(database)))
	}
}

func TestAnUpgradedWayBackKeepsWhatAnImportHasReplaced(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	m.do(m.baton(0), "SET order 1")
	m.cli(back...)
	m.do(s.client, "DEL "+waysKey+" "+placesKey, "SET baton:follow:history "+m.status().History) // as a release without a ledger leaves it
	m.cli("import", "--replace", "--until", "now", m.source().url)
	if m.refuses("import --replace", back...); s.client.Exists(m.ctx, "order").Val() != 1 {
		t.Error("the key is gone")
	}
}

func TestEachDatabasesWayBackInheritsItsMarkers(t *testing.T) {
	m := newMove(t)
	s, dir := m.source(), t.TempDir()
	file := func(database int) string { return filepath.Join(dir, fmt.Sprint(database)) }
	run := func(database int) {
		m.cli("follow", "--position-file", file(database), "--database", fmt.Sprint(database), "--prefix", "job", "--from", "snapshot", "--until", "now", "--redis", s.url)
	}
	for database := range 2 {
		m.do(m.baton(database), "RPUSH jobs a")
		run(database)
		positions := succeeds(os.ReadFile(file(database)))(t)
		m.do(m.baton(database), "RPUSH jobs b")
		run(database)
		m.must(os.WriteFile(file(database), positions, 0o600))
	}
	m.do(s.client, "DEL "+waysKey+" "+placesKey, "SET baton:follow:history "+m.status().History)
	for database := range 2 {
		c := m.dial(s.Addr, redisPassword, database)
		for _, marker := range c.Keys(m.ctx, "baton:follow:*:*").Val() {
			m.do(c, "RENAME "+marker+" baton:follow"+marker[strings.LastIndex(marker, ":"):])
		}
	}
	for database := range 2 {
		c := m.dial(s.Addr, redisPassword, database)
		run(database)
		m.wantSame("after the upgrade", m.contents(c), m.contents(m.baton(database)))
		m.do(m.baton(database), "RPUSH jobs c")
		if run(database); len(c.Keys(m.ctx, "baton:follow:*:*").Val()) > 0 && database > 0 {
			t.Error("it has markers that a process of the old release would not see")
		}
	}
}

// awaitSurveys returns once another client has sent a server INFO twice, so a whole survey has seen it as it is.
func (m *move) awaitSurveys(s source) {
	asked := 0
	m.do(s.client, "CONFIG RESETSTAT")
	soon(m.t, "two surveys", func() bool {
		var calls int
		_, _ = fmt.Sscanf(s.client.InfoMap(m.ctx, "commandstats").Item("Commandstats", "cmdstat_info"), "calls=%d", &calls)
		asked++
		return calls > asked
	})
}

func TestTheWayBackFollowsAFailoverButNoDetachedReplica(t *testing.T) {
	m := newMove(t)
	for i, detached := range []bool{true, false} {
		s, key := m.source(), fmt.Sprint("cart", i)
		following := m.following(wayBack(fmt.Sprint("back", i), s.url))
		replica := m.replicaOf(s)
		if m.awaitSurveys(replica); detached {
			m.do(replica.client, "REPLICAOF NO ONE")
			m.awaitSurveys(replica)
		}
		s.Kill()
		m.do(replica.client, "REPLICAOF NO ONE")
		if m.do(m.baton(0), "SET "+key+" 1"); !detached {
			m.awaitKey(replica.client, key)
		} else if following.await("not its successor"); replica.client.Exists(m.ctx, key).Val() != 0 {
			t.Error("it wrote to the detached replica")
		}
	}
}

func TestARestoreThatTakesBackOnlyValuesNeedsNoMirror(t *testing.T) {
	m := newMove(t)
	s := m.source()
	other, back := m.dial(s.Addr, redisPassword, 5), untilNow(wayBack("back", s.url))
	m.fill(s.client, "cart:", 100, 1)
	m.cli("import", "--until", "now", s.url)
	m.do(s.client, "XADD orders * n 1")
	m.do(other, "SET theirs 1")
	m.cli(back...)
	backup := m.backUp()
	m.do(m.baton(0), "SET cart:1 undone")
	m.cli(back...)
	m.restore(backup)
	m.cli(back...)
	m.wantSame("after the restore", m.contents(s.client), m.contents(m.baton(0)))
	if n := s.client.Exists(m.ctx, "orders").Val() + other.Exists(m.ctx, "theirs").Val(); n != 2 {
		t.Errorf("%d of Redis's own 2 keys are left", n)
	}
}
