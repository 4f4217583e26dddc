//go:build interop

package e2e_test

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

func wayBack(name, url string, flags ...string) []string {
	return append([]string{"follow", "--name", name, "--from", "now", "--redis", url}, flags...)
}

// fillBack is wayBack for an empty Redis.
func fillBack(name, url string, flags ...string) []string {
	return wayBack(name, url, append(flags, "--from", "snapshot")...)
}

func (m *move) following(args []string) *background {
	m.t.Helper()
	b := m.start(args...)
	b.await("msg=following")
	return b
}

func untilNow(args []string) []string { return append(args[:len(args):len(args)], "--until", "now") }

func (m *move) restore(backup string) {
	m.restoreInPlace(backup)
	m.replaceGateway()
}

// replaceGateway starts one that has no ids from before a loss.
func (m *move) replaceGateway() {
	m.gateway, m.clients = succeeds(m.StartGateway(m.ctx, "--timeout", "1m"))(m.t).Addr, [16]*redis.Client{}
}

// noWrites returns the rules that leave a user no write.
func noWrites() string {
	if *redisProgram == "valkey-server" {
		return "-@write"
	}
	return "-@write -vadd -vrem -vsetattr"
}

// locked starts a server whose default user may not write.
func locked() []string { return lockedBy(noWrites()) }

func lockedBy(rules string) []string {
	return append([]string{"--user", "default", "on", ">" + redisPassword, "~*", "&*", "+@all"}, strings.Fields(rules)...)
}

func (m *move) lock(servers ...*redis.Client) {
	for _, c := range servers {
		m.do(c, "ACL SETUSER default "+noWrites())
	}
}

// asOwner logs in as the way back does.
func (m *move) asOwner(addr string) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: addr, Username: "baton", Password: redisPassword, Protocol: 2, ReadTimeout: time.Minute, MaxRetries: -1})
	m.t.Cleanup(func() { _ = c.Close() })
	return c
}

// target returns an empty server that stays locked through restarts.
func (m *move) target() source {
	s := m.source(locked()...)
	s.client = m.asOwner(s.Addr)
	return s
}

// cutOver returns the command that catches up the way back.
func (m *move) cutOver(s source) (back []string) {
	m.t.Helper()
	m.lock(s.client)
	m.do(m.baton(0), "FLUSHALL")
	m.says("is sealed", "import", "--seal", "--until", "now", s.url)
	return untilNow(wayBack("back", s.url))
}

func TestTheWayBackNeedsASealOrAnEmptyRedis(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.do(s.client, "SET cart 1")
	m.cli("import", "--until", "now", s.url)
	back, seal := untilNow(wayBack("back", s.url)), []string{"import", "--verify", "--seal", s.url}
	m.refuses("has no seal", back...)
	m.refuses("a user of its own", "import", "--verify", "--seal", "redis://"+s.Addr)
	m.refuses(`"default" may write`, seal...)
	m.refuses(`"default" may write`, "import", "--seal", "--until", "now", s.url)
	m.refuses(`"default" may write`, fillBack("back", s.url)...)
	m.lock(s.client)
	m.refuses(`it has keys, such as "cart"`, fillBack("back", s.url)...)
	for _, rules := range [][]any{{"off", "~*", "+@all"}, {"on", "+flushall"}, {"on", "~*", "+@hash"}, {"on", "+@read", "(~a* +set)"}} {
		m.must(s.client.Do(m.ctx, append([]any{"ACL", "SETUSER", "job", "reset"}, rules...)...).Err())
		m.refuses(`"job" may write`, seal...)
	}
	m.do(s.client, "ACL SETUSER job reset on ~* +@read +@scripting", "CONFIG SET maxmemory-policy allkeys-lru")
	m.refuses("may evict keys", seal...)
	m.do(s.client, "CONFIG SET maxmemory-policy noeviction")
	for _, change := range []string{"SET cart 2", "DEL cart", "MSET cart 1 order 1"} {
		m.do(m.baton(0), change)
		m.refuses("is not sealed", seal...)
	}
	m.refuses("has no seal", back...)

	m.do(m.baton(0), "DEL order")
	m.says("is sealed", seal...)
	m.refuses("sealed for a way back", seal...)
	m.do(m.baton(0), "INCR cart", "RPUSH jobs a") // before its first run
	m.do(m.baton(0), "HSET pass seat 1", "HPEXPIREAT pass 99999999999999 FIELDS 1 seat")
	m.cli(back...)
	m.says("the two agree", "import", "--verify", s.url)
	m.wantSame("after the first run", m.contents(s.client), m.contents(m.baton(0)))
	other := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 2})
	m.refuses("another cluster", append(back, "--addr", other.Addrs()[0])...)
	m.refuses("must keep them", "follow", "--prefix", "cart", "--redis", s.url)
	m.refuses("no --position-file", "follow", "--position-file", filepath.Join(t.TempDir(), "positions"), "--redis", s.url)
	m.cli(back...)
	m.await("the name shows no lag", func(s *admin.Status) bool { return len(s.Consumers) == 1 && s.Consumers[0].LagChanges == 0 })
}

func TestAnImportThatEndsBeforeTheLockSealsNothing(t *testing.T) {
	m := newMove(t)
	s := m.source()
	importing := m.importing(s, "--seal")
	importing.signal(syscall.SIGINT)
	importing.fails("could not seal Redis")
	m.lock(s.client)
	m.refuses("has no seal", wayBack("back", s.url)...)
	m.says("is sealed", "import", "--verify", "--seal", s.url)
}

func TestAnImportSealsNothingIfOthersWroteToTheCluster(t *testing.T) {
	m := newMove(t)
	for _, write := range []string{"SET order 1", "RPUSH jobs b", "DEL cart"} {
		s := m.source()
		m.do(s.client, "RPUSH jobs a", "SET cart 1")
		importing := m.importing(s, "--seal")
		importing.await("msg=following")
		m.do(m.baton(0), write)
		m.lock(s.client)
		importing.signal(syscall.SIGINT)
		importing.fails("could not seal Redis")
		m.refuses("has no seal", untilNow(wayBack("back", s.url))...)
	}
}

func TestAComparisonDuringWritesSealsNothing(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.do(s.client, "RPUSH jobs a b")
	m.do(m.baton(0), "RPUSH jobs a")
	m.lock(s.client)
	verifying := m.start("import", "--verify", "--seal", s.url)
	soon(t, "the comparison", func() bool { return m.calls(s.client, "scan") > 0 })
	verifying.signal(syscall.SIGSTOP)
	m.do(m.baton(0), "RPUSH jobs b") // so its next look finds the two equal
	verifying.signal(syscall.SIGCONT)
	verifying.fails("seal")
	m.refuses("has no seal", untilNow(wayBack("back", s.url))...)
}

func TestAPopFromBeforeTheLockTakesNothing(t *testing.T) {
	m := newMove(t)
	s := m.source()
	go s.client.BLPop(m.ctx, 0, "jobs")
	soon(t, "the pop", func() bool { return s.client.InfoMap(m.ctx, "clients").Item("Clients", "blocked_clients") == "1" })
	m.lock(s.client)
	m.do(m.baton(0), "RPUSH jobs a b")
	filling := m.start(untilNow(fillBack("back", s.url))...)
	if err := filling.wait(); !filling.said("may yet pop") { // as it says of a server before Redis 7.2
		m.must(err)
		m.wantSame("after the fill", m.contents(s.client), m.contents(m.baton(0)))
	}
}

func TestASecondCutoverTrustsNothingOfTheFirst(t *testing.T) {
	m := newMove(t)
	s, empty := m.source(), m.backUp()
	for i, writes := range []int{50, 2, 1} {
		back := m.cutOver(s)
		for range writes {
			m.do(m.baton(0), "RPUSH jobs a")
		}
		m.cli(back...)
		m.wantSame(fmt.Sprint("after cutover ", i), m.contents(s.client), m.contents(m.baton(0)))
		m.do(s.client, "ACL SETUSER default +@all", "DEL baton:follow:seal", "RPUSH jobs b")
		if m.refuses("has no seal", back...); i == 1 {
			m.restore(empty) // so the cluster counts from lower sequences again
		}
	}
}

func TestWaysBackThatRunAtOnceApplyEachChangeOnce(t *testing.T) {
	m := newMove(t)
	s := m.target()
	m.fill(m.baton(0), "cart:", 20_000, 100)
	stopShop := m.shop(m.baton(0), 5)
	first, second := m.following(fillBack("back", s.url)), m.following(fillBack("back", s.url))
	soon(t, "every place", func() bool {
		return len(slices.DeleteFunc(s.client.HKeys(m.ctx, "baton:follow:seal").Val(), func(f string) bool { return !strings.HasPrefix(f, "place:") })) == 64+15
	})
	nameless := m.following([]string{"follow", "--redis", s.url})
	for i, b := range []*background{first, nameless, second} {
		b.lag()
		m.do(m.baton(0), fmt.Sprint("SET round", i, " 1"))
		m.awaitKey(s.client, fmt.Sprint("round", i))
		m.must(b.stop())
	}
	stopShop()
	m.cli(untilNow(fillBack("back", s.url))...)
	m.wantSame("in the end", m.contents(s.client), m.contents(m.baton(0)))
}

func TestWaysBackThatStartTogetherShareOneSeal(t *testing.T) {
	m := newMove(t)
	s := m.target()
	m.do(m.baton(0), "RPUSH jobs a")
	m.do(s.client, "CLIENT PAUSE 60000 WRITE")
	first, second := m.start(fillBack("back", s.url)...), m.start(fillBack("back", s.url)...)
	soon(t, "both to write a seal", func() bool { return s.client.InfoMap(m.ctx, "clients").Item("Clients", "blocked_clients") == "2" })
	m.do(s.client, "CLIENT UNPAUSE")
	first.await("msg=following")
	second.await("msg=following")
	m.awaitKey(s.client, "jobs")
	m.wantSame("after the fill", m.contents(s.client), m.contents(m.baton(0)))
}

func TestTheWayBackLeavesNoOldCountInAHyperLogLog(t *testing.T) {
	m := newMove(t)
	s := m.source()
	var early []any
	for i := range 10_000 { // so it is dense, and later changes are patches
		early = append(early, i)
	}
	m.must(s.client.PFAdd(m.ctx, "visitors", early...).Err())
	back := m.cutOver(s)
	cached := succeeds(s.client.PFCount(m.ctx, "visitors").Result())(t)
	for i := range 200 {
		m.do(m.baton(0), fmt.Sprint("PFADD visitors late", i))
	}
	m.cli(back...)
	want := succeeds(m.baton(0).PFCount(m.ctx, "visitors").Result())(t)
	if got := s.client.PFCount(m.ctx, "visitors").Val(); got != want || want == cached {
		t.Errorf("Redis counted %d and now counts %d, while the cluster counts %d", cached, got, want)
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

func TestTheWayBackFlushesASlotThatIsMoving(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1, locked()...)
	tag, from, to := "{"+keyOn(0, 3)+"}", m.asOwner(cluster.Servers[0].Addr), cluster.Clients[1]
	slot, back := resp.Slot([]byte(tag)), fillBack("back", "redis://baton@"+cluster.Servers[0].Addr)
	following := m.following(back)
	m.do(m.baton(0), "SET "+tag+"moved 1", "SET "+tag+"left 1")
	m.awaitKey(app, tag+"left")
	host, port, _ := net.SplitHostPort(cluster.Servers[1].Addr)
	m.do(to, fmt.Sprint("CLUSTER SETSLOT ", slot, " IMPORTING ", from.ClusterMyID(m.ctx).Val()))
	m.do(from, fmt.Sprint("CLUSTER SETSLOT ", slot, " MIGRATING ", to.ClusterMyID(m.ctx).Val()))
	migrate := func(keys ...string) {
		m.must(from.Do(m.ctx, anys(append([]string{"MIGRATE", host, port, "", "0", "20000", "AUTH2", "baton", redisPassword, "KEYS"}, keys...))...).Err())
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

func TestTheWayBackFollowsAnAtomicMigrationOfSlots(t *testing.T) {
	m := newMove(t)
	cluster, _ := m.startRedisCluster(1, append([]string{"--masteruser", "baton"}, locked()...)...)
	m.fill(m.baton(0), "cart:", 3000, 100)
	back := fillBack("back", "redis://baton@"+cluster.Servers[0].Addr)
	m.cli(untilNow(back)...)
	following, stopShop := m.following(back), m.shop(m.baton(0), 6)
	m.migrateAtomically(cluster.Clients[0], cluster.Clients[1], "0 4000")
	soon(t, "the migration", func() bool { return strings.Contains(cluster.Clients[0].ClusterNodes(m.ctx).Val(), " 0-4000") })
	following.await("held up")
	stopShop()
	m.must(following.stop())
	m.cli(untilNow(back)...)
	m.wantSame("after the migration", m.contents(cluster.Clients...), m.contents(m.baton(0)))
}

func TestTheWayBackFollowsADatabaseThatIsFirstUsedLater(t *testing.T) {
	m := newMove(t)
	cluster := succeeds(valkey.StartCluster(m.ctx, 1, 1, redisPassword, valkey.Options{Dir: t.TempDir(), Flags: slices.Concat([]string{"--cluster-databases", "4"}, batonUser, lockedBy("-@write"))}))(t)
	t.Cleanup(func() { _ = cluster.Close() })
	back := untilNow(fillBack("back", "redis://baton@"+cluster.Servers[0].Addr))
	m.cli(back...)
	m.do(m.baton(3), "SET job 1")
	m.cli(back...)
	m.wantSame("in database 3", m.contents(m.dial(cluster.Servers[0].Addr, redisPassword, 3)), m.contents(m.baton(3)))
	m.do(m.baton(4), "SET job 1")
	m.refuses("Redis has no such database", back...)
}

// awaitSurveys returns once a second survey has reached a server, so a whole one has seen it as it is. Each sends INFO at most twice.
func (m *move) awaitSurveys(c *redis.Client) {
	asked := 0
	m.do(c, "CONFIG RESETSTAT")
	soon(m.t, "two surveys", func() bool {
		asked++
		return m.calls(c, "info") > asked+1
	})
}

func TestTheWayBackFollowsAFailoverButNoDetachedReplica(t *testing.T) {
	m := newMove(t)
	for i, detached := range []bool{true, false} {
		s, key := m.target(), fmt.Sprint("cart", i)
		following := m.following(fillBack(fmt.Sprint("back", i), s.url))
		replica := m.replicaOf(s, locked()...)
		if m.awaitSurveys(replica.client); detached {
			m.do(replica.client, "REPLICAOF NO ONE")
			m.awaitSurveys(replica.client)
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

func TestTheWayBackKeepsASnapshotThatItHadNoTimeToCommit(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 1})
	s, node := m.target(), m.dial(m.Addrs()[0], "", 0)
	m.do(m.baton(0), "RPUSH jobs a")
	m.backUp() // so the node's snapshot has the key

	// What a kill just before the commit leaves: the name is owed a snapshot, which Redis has.
	claim := succeeds(node.Do(m.ctx, "CHANGES.CLAIM", 0, "back").Slice())(t)
	m.do(node, fmt.Sprint("CHANGES.OPEN 0 SNAPSHOT OWNER back ", claim[slices.Index(claim, any("token"))+1]), "CHANGES.CLOSE 0")
	m.cli("follow", "--from", "snapshot", "--until", "now", "--redis", s.url)

	m.do(m.baton(0), "RPUSH jobs b")
	m.cli(untilNow(fillBack("back", s.url))...)
	m.wantSame("after the next run", m.contents(s.client), m.contents(m.baton(0)))
}

func TestAnImportSealsAfterTheNodeThatItWasGivenHasGone(t *testing.T) {
	m := newMove(t)
	s := m.source()
	importing := m.importing(s, "--seal", "--addr", m.Addrs()[0])
	m.Node(0).Kill()
	m.lock(s.client)
	importing.signal(syscall.SIGINT)
	m.must(importing.wait())
}
