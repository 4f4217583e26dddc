//go:build interop

package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

func (m *move) startRedisCluster(copies int, flags ...string) (*valkey.Cluster, *redis.ClusterClient) {
	cluster := succeeds(valkey.StartCluster(m.ctx, 3, copies, redisPassword, valkey.Options{Program: *redisProgram, Dir: m.t.TempDir(),
		Flags: slices.Concat([]string{"--cluster-node-timeout", "2000", "--repl-diskless-sync-delay", "0", "--repl-backlog-size", "64mb"}, batonUser, flags)}))(m.t)
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Addrs(), Password: redisPassword, Protocol: 2})
	m.t.Cleanup(func() { _, _ = app.Close(), cluster.Close() })
	return cluster, app
}

func TestAValkeyClusterMovesInAndBack(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(2)
	url := "redis://baton@" + cluster.Servers[1].Addr
	inValkey := func() map[string]string {
		return m.contents(cluster.Clients[3], cluster.Clients[1], cluster.Clients[2])
	}
	succeeds(app.Pipelined(m.ctx, func(p redis.Pipeliner) error {
		for i := range 20_000 {
			p.Set(m.ctx, fmt.Sprint("seat:", i), i, time.Duration(i%2)*time.Hour)
		}
		return nil
	}))(t)

	stopShop := m.shop(app, 1)
	importing := m.start("import", "--mirror", "--seal", url) // the failover may lose writes
	m.failNode(0)
	importing.await("msg=following")
	importing.lag()
	m.failNode(1)
	cluster.Servers[0].Kill()
	importing.await("the source has failed over")
	app.ReloadState(m.ctx)
	time.Sleep(time.Second)
	importing.lag()
	stopShop()
	m.lock(cluster.Clients[1:]...)
	m.must(importing.stop())
	cutover := inValkey()
	m.wantSame("at the cutover", cutover, m.contents(m.baton(0)))
	m.says("the two agree", "import", "--verify", url)

	wayBack := []string{"follow", "--name", "back", "--from", "now", "--redis", url}
	following := m.start(wayBack...)
	following.await("msg=following")
	stopShop = m.shop(m.baton(0), 2)
	for round := range 6 {
		switch time.Sleep(200 * time.Millisecond); round {
		case 1:
			m.failNode(2)
		case 3:
			following.lag()
		}
		for range 10 { // each retry repeats a batch that was applied in part
			m.do(cluster.Clients[1], "CLIENT KILL TYPE normal")
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(300 * time.Millisecond)
		following.signal(syscall.SIGKILL)
		_ = following.wait()
		following = m.start(wayBack...)
		following.await("msg=following")
	}
	stopShop()
	m.must(following.stop())
	m.must(m.start(append(wayBack, "--until", "now")...).wait())
	back := inValkey()
	m.wantSame("back in Valkey", back, m.contents(m.baton(0)))
	if m.says("the two agree", "import", "--verify", url); len(back) <= len(cutover) || back["count:1"] == cutover["count:1"] {
		t.Errorf("nothing was written after the cutover: %d keys, then %d", len(cutover), len(back))
	}
	m.refuses("sealed for a way back", "import", url)
}

func TestImportFollowsWhatBatonCannotRun(t *testing.T) {
	m := newMove(t)
	server := m.startRedis("--repl-backlog-size", "16kb", "--databases", "20")
	source, url := m.dial(server.Addr, redisPassword, 0), "redis://"+server.Addr
	in := func(database int) *redis.Client { return m.dial(server.Addr, redisPassword, database) }
	m.do(source, "RPUSH jobs a b c d e f", "SADD red a b", "SET gone 1", "XGROUP CREATE events "+unholdableGroup+" 0 MKSTREAM")
	m.do(in(2), "MSET a 1 b 2")
	m.do(in(5), "SET flushed 1")
	m.do(in(17), "SET far 1")
	for i := range 40 { // more than a record holds
		m.must(source.RPush(m.ctx, "huge", strings.Repeat(fmt.Sprint(i%10), 1<<20)).Err())
	}
	m.do(source, "EXPIRE huge 5000")
	stopShop := m.shop(source, 3)
	importing := m.start("import", "--mirror", url)
	importing.await("msg=following")
	m.refuses("is following it", "follow", "--from", "snapshot", "--redis", "redis://baton@"+server.Addr)

	// The link breaks for longer than the source remembers, and then the databases change places.
	importing.signal(syscall.SIGSTOP)
	m.do(source, "CLIENT KILL TYPE replica", "DEL gone", "SETRANGE filler 0 "+strings.Repeat("x", 100_000))
	importing.signal(syscall.SIGCONT)
	importing.await("loaded anew")
	m.do(source, "SWAPDB 2 3", "CONFIG SET repl-backlog-size 64mb")
	soon(t, "the swap", func() bool { return m.baton(3).Exists(m.ctx, "a").Val() == 1 })

	for i := range 100 {
		m.do(source, "RPOPLPUSH jobs taken", fmt.Sprint("RPUSH jobs ", i), fmt.Sprint("PFADD visitors ", i), fmt.Sprint("GEOADD places 1 1 ", i),
			"SUNIONSTORE both red blue", fmt.Sprint("SADD both ", i), fmt.Sprint("SADD blue ", i), "SORT jobs ALPHA STORE {s}sorted", "RENAME {s}sorted {s}kept",
			fmt.Sprint("MSET x ", i, " y ", i), "INCR x", "XADD events * a 1", "PUBLISH news 1", "INCR mover", "COPY mover copied DB 4 REPLACE")
		if i%25 == 0 {
			m.do(source, "CLIENT KILL TYPE replica")
		}
	}

	// A backlog of several batches. The copies that the first calls for have the writes of the last already.
	app := m.baton(0)
	m.do(source, "SET before 1")
	soon(t, "the import", func() bool { return app.Exists(m.ctx, "before").Val() == 1 })
	m.do(source, "INCR before") // once this is in, so are the copies of the batch before it
	soon(t, "the import", func() bool { return app.Get(m.ctx, "before").Val() == "2" })
	importing.signal(syscall.SIGSTOP)
	m.do(source, "RPOPLPUSH jobs taken", "PFADD visitors more", "RENAME visitors {visitors}old", "SET filler "+strings.Repeat("x", 2<<20), "RPUSH jobs last")
	importing.signal(syscall.SIGCONT)
	m.do(source, "MOVE mover 4", "RENAME huge moved", "LPOP moved", "XGROUP CREATE brief "+unholdableGroup+" 0 MKSTREAM", "SETRANGE long 17000000 x", "APPEND long y")
	m.do(in(5), "FLUSHDB", "SET after 1")
	importing.await("key=brief")
	m.do(source, "DEL brief")
	importing.lag()
	stopShop()
	if err := importing.stop(); err == nil || !importing.said("left out 3 keys") {
		t.Errorf("three keys do not fit, and yet: %v", err)
	}
	for _, text := range []string{"key=events", "key=far database=17", "key=long", "command=sort", "command=rpoplpush"} {
		importing.await(text)
	}
	m.do(source, "DEL events long")
	m.do(in(17), "DEL far")
	for _, database := range []int{0, 3, 4, 5} {
		m.wantSame(fmt.Sprint("in database ", database), m.contents(in(database)), m.contents(m.baton(database)))
	}
	m.says("the two agree", "import", "--verify", url)
	m.do(m.baton(2), "SET stray 1")
	m.do(source, "EXPIRE x 1000")
	if out, _ := m.RunCLI(m.ctx, "import", "--verify", url); !strings.Contains(out, `"stray": it is only`) || !strings.Contains(out, `"x": its deadline`) {
		t.Errorf("verifying found only: %s", out)
	}
}

// slowLink relays connections to a server. Once a replication stream holds the word "hold", it passes
// that much on when it is released, and nothing after it.
func slowLink(t *testing.T, server string, release <-chan struct{}) string {
	port := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { port.Close() })
	relay := func(near, far net.Conn) {
		defer near.Close()
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		for buf := make([]byte, 64<<10); ; {
			n, err := far.Read(buf)
			if err != nil {
				return
			}
			if before, _, holds := bytes.Cut(buf[:n], []byte("$4\r\nhold\r\n")); holds {
				held := string(before) + "$4\r\nhold\r\n"
				<-release
				_, _ = io.WriteString(near, held)
				_, _ = io.Copy(io.Discard, far)
				return
			}
			_, _ = near.Write(buf[:n])
		}
	}
	go func() {
		for near, err := port.Accept(); err == nil; near, err = port.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go relay(near, far)
			} else {
				near.Close()
			}
		}
	}()
	return port.Addr().String()
}

func TestImportFollowsAFailoverThatLosesWrites(t *testing.T) {
	m := newMove(t)
	for _, lost := range []string{"in the stream", "only in a copy"} {
		old := m.startRedis()
		next := m.startRedis("--replicaof", "127.0.0.1", old.Addr[strings.LastIndex(old.Addr, ":")+1:])
		source, successor := m.dial(old.Addr, redisPassword, 0), m.dial(next.Addr, redisPassword, 0)
		release := make(chan struct{})
		m.do(source, "ZADD hold 1 a", "SET kept 1")
		soon(t, "the replica", func() bool { return successor.Exists(m.ctx, "kept").Val() == 1 })
		m.do(m.baton(0), "FLUSHALL")
		importing := m.start("import", fmt.Sprint("--mirror=", lost == "in the stream"), "redis://"+slowLink(t, old.Addr, release))
		importing.await("msg=following")
		if lost == "only in a copy" {
			m.do(source, "ZUNIONSTORE places 1 hold") // which spans slots
			soon(t, "the replica", func() bool { return successor.Exists(m.ctx, "places").Val() == 1 })
		}
		m.do(successor, "CONFIG SET masterauth wrong", "CLIENT KILL TYPE master")
		m.do(source, "ZADD places 1 lost")
		close(release)
		arrived := func() bool { return m.baton(0).ZScore(m.ctx, "places", "lost").Val() == 1 }
		if lost == "in the stream" {
			soon(t, "the write", arrived)
		} else {
			soon(t, "the copy", func() bool { return m.calls(source, "dump") > 0 })
			if m.awaitSurveys(source); arrived() {
				t.Error("the copy has got ahead of the stream")
			}
		}
		old.Kill()
		m.do(successor, "REPLICAOF NO ONE", "SET later 1")
		soon(t, "the failover", func() bool { return m.baton(0).Exists(m.ctx, "later").Val() == 1 })
		if lost == "in the stream" {
			importing.awaitReload()
		}
		m.must(importing.stop())
		m.wantSame("with a write lost "+lost, m.contents(successor), m.contents(m.baton(0)))
		if reloaded := importing.said("loaded anew"); reloaded != (lost == "in the stream") {
			t.Errorf("with a write lost %s, loading anew was %v", lost, reloaded)
		}
	}
}

func TestOneServerMovesIntoADatabaseAndBack(t *testing.T) {
	m := newMove(t)
	server := m.startRedis()
	source, url := m.dial(server.Addr, redisPassword, 0), "redis://baton@"+server.Addr
	m.do(m.baton(0), "SET bystander 1")
	m.do(source, "RPUSH jobs a b c")
	m.do(m.dial(server.Addr, redisPassword, 2), "SET elsewhere 1")
	importing := m.start("import", "--as-database", "2", "--seal", url)
	importing.await("key=elsewhere database=2")
	importing.await("msg=following")
	m.do(source, "RPOPLPUSH jobs taken", "PFADD visitors a", "SORT jobs ALPHA STORE jobs")
	m.do(m.dial(server.Addr, redisPassword, 2), "SET more 1", "FLUSHDB")
	m.lock(source)
	if m.must(importing.stop()); importing.said("rpoplpush") {
		t.Error("a numbered database has no slot rule")
	}
	m.wantSame("at the cutover", m.contents(source), m.contents(m.baton(2)))

	wayBack := []string{"follow", "--name", "back", "--from", "now", "--until", "now", "--as-database", "2", "--redis", url}
	m.refuses("sealed with --as-database 2", "follow", "--redis", url)
	m.cli(wayBack...)
	m.do(m.baton(2), "RPOPLPUSH jobs taken")
	m.do(m.baton(0), "INCR bystander")
	m.cli(wayBack...)
	m.wantSame("back", m.contents(source), m.contents(m.baton(2)))
	if m.says("agree: 3 keys", "import", "--verify", "--as-database", "2", url); m.baton(0).Get(m.ctx, "bystander").Val() != "2" {
		t.Error("database 0 was touched")
	}
}

func TestImportStopsWhenTheSourceMovesSlots(t *testing.T) {
	m := newMove(t)
	cluster, _ := m.startRedisCluster(1)
	importing := m.start("import", "redis://"+cluster.Servers[0].Addr)
	importing.await("msg=following")
	m.do(cluster.Clients[0], "CLUSTER SETSLOT 1 MIGRATING "+cluster.Clients[1].ClusterMyID(m.ctx).Val())
	if err := importing.wait(); err == nil || !importing.said("moving slots") {
		t.Errorf("it ended with %v", err)
	}
}

func TestMovingWithUsersAndTLS(t *testing.T) {
	ca := authtest.New(t)
	port := fmt.Sprint(testcluster.FreePort(t, 1))
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("importer data other\nback read,streams other\nblind streams other\ncache read,streams other databases=2\n"), 0o600))
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Flags: []string{"--users-file", users},
		Env: []string{"BATON_REDIS_PASSWORD=sesame", "BATON_PASSWORD=other"}, Login: client.Options{Password: "other"}})
	m := &move{depot: d}
	// These are the rights that the manual names.
	server := m.startRedis("--tls-port", port, "--tls-cert-file", ca.CertFile, "--tls-key-file", ca.KeyFile, "--tls-ca-cert-file", ca.CAFile, "--repl-diskless-sync", "no")
	source := m.dial(server.Addr, redisPassword, 0)
	m.do(source, "ACL SETUSER mover on >sesame ~* +@read +@connection +@transaction +psync +replconf +info +role +time +cluster|nodes", "SET a 1")
	flags := []string{"rediss://mover@127.0.0.1:" + port, "--redis-tls-ca", ca.CAFile, "--redis-tls-cert", ca.CertFile, "--redis-tls-key", ca.KeyFile}
	m.refuses("certificate", "import", flags[0])
	m.refuses("WRONGPASS", "import", "redis://"+server.Addr)
	m.refuses("BATON_REDIS_PASSWORD", "import", "redis://mover:sesame@"+server.Addr)
	importing := m.start(append([]string{"import", "--user", "importer"}, flags...)...)
	importing.await("msg=following")
	m.do(source, "PFADD visitors a", "PFCOUNT visitors", "RPUSH names 2 1", "SORT names STORE names") // the last must be copied
	m.must(importing.stop())
	m.says("agree: 3 keys", append([]string{"import", "--verify"}, flags...)...)

	back := append([]string{"follow", "--user", "back", "--until", "now", "--from", "snapshot", "--redis"}, flags...)
	m.do(source, "FLUSHALL")
	m.refuses("NOPERM", back...)
	m.do(source, "ACL SETUSER mover +@write +@scripting +acl|whoami +acl|list +acl|cat", "ACL DELUSER baton")
	m.lock(source)
	m.refuses("must also read keys", append(back, "--user", "blind")...)
	m.cli(back...)
	m.says("agree: 3 keys", append([]string{"import", "--verify"}, flags...)...)
	m.cli(append(back, "--user", "cache", "--database", "2")...)

	m.do(source, "ACL SETUSER default +del", "DEL baton:follow:seal")
	m.lock(source)
	m.refuses("NOPERM", append([]string{"import", "--user", "importer", "--seal"}, flags...)...)
	m.says("is sealed", append([]string{"import", "--user", "back", "--verify", "--seal"}, flags...)...)
}

func TestTheWayBackFromASnapshot(t *testing.T) {
	m := newMove(t)
	server := m.target()
	target, url := server.client, server.url
	wayBack := []string{"follow", "--from", "snapshot", "--redis", url}
	catchUp := func(when string) {
		t.Helper()
		m.cli(append(wayBack, "--until", "now")...)
		for _, database := range []int{0, 7} {
			m.wantSame(when, m.contents(m.dial(server.Addr, redisPassword, database)), m.contents(m.baton(database)))
		}
	}
	m.do(target, "SET precious 1")
	m.refuses("it has keys", wayBack...)
	m.do(target, "DEL precious")

	app := m.baton(0)
	m.do(m.baton(7), "RPUSH jobs a b c", "LMOVE jobs taken LEFT RIGHT")
	for i := range 40 {
		m.must(app.RPush(m.ctx, "huge", strings.Repeat(fmt.Sprint(i%10), 1<<20)).Err())
	}
	m.do(app, "EXPIRE huge 5000", "SETRANGE wide 100000 x")
	stopShop := m.shop(app, 4)
	if !hasFieldDeadlines(m.ctx, target) {
		t.Fatal("this test needs a server with HPEXPIREAT")
	}
	time.Sleep(500 * time.Millisecond)
	following := m.start(wayBack...)
	following.await("msg=following")
	for range 3 {
		time.Sleep(400 * time.Millisecond)
		m.do(app, "APPEND wide y", "SETBIT wide 9 1", "LINSERT queue:1 BEFORE 101 x", "LINSERT queue:2 AFTER 2 y", "LREM queue:3 0 53")
		following.lag()
	}
	stopShop()

	// A key expires in Redis while its renewal waits. Its copy has a push that is still a batch away.
	m.do(app, "RPUSH {hold} a", "PEXPIRE {hold} 3000")
	soon(t, "the hold", func() bool { return target.PTTL(m.ctx, "{hold}").Val() > 0 })
	m.must(following.stop())
	m.do(app, "PEXPIRE {hold} 5000000")
	soon(t, "its expiry", func() bool { return target.Exists(m.ctx, "{hold}").Val() == 0 })
	m.do(app, "SET {hold}filler "+strings.Repeat("x", 2<<20), "RPUSH {hold} b")
	catchUp("after a snapshot")

	m.do(app, "RPUSH queue:1 flushed", "FLUSHDB", "RPUSH queue:1 alone")
	catchUp("after FLUSHDB")

	// Redis comes back with an old snapshot.
	following = m.start(wayBack...)
	m.do(target, "SAVE")
	m.do(app, "RPUSH queue:1 lost")
	soon(t, "the write", func() bool { return target.LLen(m.ctx, "queue:1").Val() == 2 })
	m.do(app, "SET next 1") // only a later batch shows that the write counts as accepted. Until then, the next run would rightly send it again.
	m.awaitKey(target, "next")
	m.must(server.Restart(m.ctx))
	m.do(app, "SET other 1")
	if err := following.wait(); err == nil || !following.said("has lost changes") {
		t.Errorf("it ended with %v", err)
	}
	m.refuses("has lost changes", untilNow(wayBack)...)
}

func TestValkeysOwnToolImports(t *testing.T) {
	m := newMove(t)
	other := valkey.New(t)
	source := m.dial(other.Addr, "", 0)
	m.do(source, "SET a 1", "HSET b f 1", "SADD c 1 2", "ZADD d 1.5 m", "RPUSH e a b")
	ctx, cancel := context.WithTimeout(m.ctx, time.Minute)
	defer cancel()
	if out, err := exec.CommandContext(ctx, "valkey-cli", "--cluster", "import", m.Addrs()[0], "--cluster-from", other.Addr, "--cluster-copy").CombinedOutput(); err != nil {
		t.Fatalf("%v: %.3000s", err, out)
	}
	m.wantSame("after MIGRATE", m.contents(source), m.contents(m.baton(0)))
}
