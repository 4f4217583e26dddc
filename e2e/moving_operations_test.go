//go:build interop

package e2e_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/testcluster"
)

// FAILOVER takes the first replica that has acknowledged everything, and SHUTDOWN waits until all have.
func TestTheSourceDoesNotFailOverToTheImport(t *testing.T) {
	m := newMove(t)
	s := m.source("--repl-ping-replica-period", "3600", "--shutdown-timeout", "3600")
	importing := m.importing(s)
	replica := m.replicaOf(s)
	m.do(s.client, "SET first 1")
	m.awaitKey(m.baton(0), "first")
	soon(t, "both acknowledgements", func() bool {
		info := s.client.InfoMap(m.ctx, "replication")
		end := succeeds(strconv.Atoi(info.Item("Replication", "master_repl_offset")))(t)
		acknowledged := func(name string, offset int) bool {
			return strings.Contains(info.Item("Replication", name), fmt.Sprintf(",offset=%d,", offset))
		}
		return acknowledged("slave1", end) && (acknowledged("slave0", end) || acknowledged("slave0", end-1))
	})
	m.do(s.client, "FAILOVER")
	soon(t, "the failover", func() bool { return replica.client.Set(m.ctx, "later", 1, 0).Err() == nil })
	m.awaitKey(m.baton(0), "later")
	m.must(importing.stop())

	alone := m.source("--shutdown-timeout", "3600")
	importing = m.importing(alone)
	importing.signal(syscall.SIGSTOP)
	m.do(alone.client, "SET last 1")
	go m.dial(alone.Addr, redisPassword, 0).ShutdownNoSave(m.ctx)
	soon(t, "the shutdown's start", func() bool { return strings.Contains(alone.client.Info(m.ctx).Val(), "shutdown_in_milliseconds") })
	importing.signal(syscall.SIGCONT)
	soon(t, "the shutdown's end", func() bool { return alone.client.Ping(m.ctx).Err() != nil })
	m.awaitKey(m.baton(0), "last")
}

func TestTheImportAndTheWayBackOutlastTheirFirstNodes(t *testing.T) {
	m := newMove(t)
	from, to := m.source(), m.target()
	importing := m.importing(from, "--as-database", "0")
	following := m.following(fillBack("back", to.url, "--prefix", "hold"))
	first := m.Nodes()
	for range 3 {
		succeeds(m.AddNode(m.ctx))(t)
	}
	m.must(m.WaitSettled(m.ctx))
	for _, n := range first {
		exited := n.ExpectExit(m.ctx)
		m.cli("remove", n.Name)
		m.must(exited())
	}
	m.must(importing.stop())

	m.do(m.baton(0), "RPUSH hold a")
	m.awaitKey(to.client, "hold")
	m.do(to.client, "DEL hold") // as if it had expired, so that it must be copied
	m.do(m.baton(0), "RPUSH hold b")
	soon(t, "the copy", func() bool { return to.client.LLen(m.ctx, "hold").Val() == 2 })
	m.must(following.stop())
}

func TestTheImportAndTheWayBackOutlastTheirPasswords(t *testing.T) {
	f := settingsFolder{t, t.TempDir()}
	users := func(lines ...string) string { return f.write("users", append(lines, "default all other")...) }
	m := &move{depot: newDepot(t, testcluster.Options{
		Nodes: 1, Partitions: 4, Flags: []string{"--users-file", users("mover data,streams old")}, Login: client.Options{Password: "other"},
	})}
	from, to, app := m.source(), m.source(), m.dial(m.Node(0).Addr, "other", 0)
	login := []string{"--user", "mover", "--password-file", f.write("password", "old"), "--redis-password-file", f.write("redis", "old")}
	inBoth := func(commands ...string) { m.do(from.client, commands...); m.do(to.client, commands...) }
	inBoth("ACL SETUSER mover on >old ~* +@all", "ACL DELUSER baton")
	m.lock(to.client)
	importing := m.start(append([]string{"import", "redis://mover@" + from.Addr}, login...)...)
	following := m.following(fillBack("back", "redis://mover@"+to.Addr, login...))
	importing.await("msg=following")
	m.do(from.client, "RPUSH jobs a")
	m.awaitKey(to.client, "jobs")

	users("mover data,streams old", "mover data,streams new")
	reload(t, "msg=reloaded", m.Node(0))
	f.write("password", "new")
	users("mover data,streams new")
	reload(t, "msg=reloaded", m.Node(0))
	m.do(from.client, "RPUSH jobs b")
	soon(t, "the write after the cluster's rotation", func() bool { return to.client.LLen(m.ctx, "jobs").Val() == 2 })

	inBoth("ACL SETUSER mover >new")
	f.write("redis", "new")
	inBoth("ACL SETUSER mover <old", "CLIENT KILL USER mover")
	m.do(from.client, "RPUSH jobs c")
	soon(t, "the write after Redis's rotation", func() bool { return to.client.LLen(m.ctx, "jobs").Val() == 3 })
	m.must(importing.stop())
	m.must(following.stop())
	m.wantSame("after the import", m.contents(from.client), m.contents(app))
}

func TestTheWayBackEditsTheMiddleOfAListInPlace(t *testing.T) {
	m := newMove(t)
	s, dice := m.target(), rand.New(rand.NewPCG(1, 2))
	back := untilNow(fillBack("back", s.url))
	m.cli(back...)
	element := func() int { return dice.IntN(20) }
	fill := func(key string, n int) {
		var elements []any
		for range n {
			elements = append(elements, element())
		}
		m.must(m.baton(0).RPush(m.ctx, key, elements...).Err())
		m.do(m.baton(0), "EXPIRE "+key+" 3600")
	}
	fill("queue", 5000)
	m.cli(back...)
	m.do(m.baton(0), "LREM queue 0 7", "LSET queue 2000 pivot", "LREM queue -100 8")
	for range 50 {
		m.do(m.baton(0), "LINSERT queue BEFORE pivot urgent", "LREM queue 1 urgent", "LINSERT queue AFTER pivot 7")
	}
	m.cli(back...)
	if reads := m.calls(s.client, "lrange"); reads > 20 {
		t.Errorf("an end of the list was taken off and put back %d times", reads)
	}

	m.do(m.baton(0), "RPUSH queue last a b c d")
	searches := m.calls(s.client, "linsert")
	m.do(m.baton(0), "LINSERT queue BEFORE last late")
	if m.cli(back...); m.calls(s.client, "linsert") > searches {
		t.Error("the whole list was searched for a place near its tail")
	}

	for i := range 200 {
		key := fmt.Sprint("list", i%10)
		fill(key, 1+dice.IntN(30))
		m.do(m.baton(0), fmt.Sprint("LREM ", key, " ", dice.IntN(7)-3, " ", element()), fmt.Sprint("LREM ", key, " 0 ", element()),
			fmt.Sprint("LINSERT ", key, " AFTER ", element(), " ", element()), fmt.Sprint("LTRIM ", key, " ", dice.IntN(3), " ", -1-dice.IntN(3)))
	}
	m.cli(back...)
	m.wantSame("after the edits", m.contents(s.client), m.contents(m.baton(0)))
}

// Under Sentinel the old primary goes on for some seconds, and streams Sentinel's messages and its own expiries.
func TestImportResumesThoughTheOldPrimaryWentOnWithoutAWrite(t *testing.T) {
	m := newMove(t)
	s := m.source()
	replica := m.replicaOf(s)
	importing := m.importing(s)
	m.do(s.client, "HSET holds seat ada other bob")
	m.awaitKey(replica.client, "holds")
	m.do(replica.client, "REPLICAOF NO ONE", "SET early 1")
	m.do(s.client, "DEL streamed", "HDEL holds seat") // as expiries are streamed
	m.do(m.dial(s.Addr, redisPassword, 2), "PUBLISH __sentinel__:hello "+strings.Repeat("x", 1000))
	end := succeeds(strconv.Atoi(s.client.InfoMap(m.ctx, "replication").Item("Replication", "master_repl_offset")))(t)
	soon(t, "the import's acknowledgement", func() bool {
		var offset int
		_, rest, _ := strings.Cut(s.client.InfoMap(m.ctx, "replication").Item("Replication", "slave0"), ",offset=")
		_, _ = fmt.Sscan(strings.ReplaceAll(rest, ",", " "), &offset)
		return offset >= end-1
	})
	m.do(s.client, "REPLICAOF "+strings.Replace(replica.Addr, ":", " ", 1))
	m.awaitKey(m.baton(0), "early")
	m.must(importing.stop())
	m.wantSame("after the failover", m.contents(replica.client), m.contents(m.baton(0)))
}

func TestAFollowerThatIsStoppedShortOfNowFails(t *testing.T) {
	m := newMove(t)
	m.do(m.baton(0), "SET cart 1")
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer endpoint.Close()
	following := m.following([]string{"follow", "--name", "hook", "--until", "now", "--http", endpoint.URL})
	following.signal(syscall.SIGTERM)
	following.fails("before it had caught up")
}

// The old primary has gone past the fork, so it copies its successor whole, and then has nothing of the old stream.
func TestImportDoesNotResumeFromAPrimaryThatHasBecomeAReplica(t *testing.T) {
	m := newMove(t)
	s := m.source()
	replica := m.replicaOf(s)
	importing := m.importing(s)
	m.awaitKey(replica.client, "streamed")
	importing.signal(syscall.SIGSTOP)
	m.do(replica.client, "REPLICAOF NO ONE", "SET early 1")
	m.do(s.client, "PUBLISH __sentinel__:hello "+strings.Repeat("x", 1000), "REPLICAOF "+strings.Replace(replica.Addr, ":", " ", 1))
	m.awaitKey(s.client, "early")
	replica.Freeze() // so no survey finds the successor
	importing.signal(syscall.SIGCONT)
	importing.await("no longer a primary")
	replica.Thaw()
	m.awaitKey(m.baton(0), "early")
	m.must(importing.stop())
	m.wantSame("after the failover", m.contents(replica.client), m.contents(m.baton(0)))
}
