//go:build interop

package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestTheWayBackKeepsALateForeignKeyThroughARestore(t *testing.T) {
	m := newMove(t)
	theirs := map[string]source{"{ours}theirs": m.source(), "in-an-empty-partition": m.source()}
	back := func(key string, flags ...string) []string {
		return append([]string{"follow", "--name", key, "--from", "snapshot", "--until", "now", "--redis", theirs[key].url}, flags...)
	}
	m.do(m.baton(0), "SET ours 1")
	backup := m.backUp()
	m.do(m.baton(0), "SET ours 2")
	for key, s := range theirs {
		m.cli(back(key)...)
		m.do(s.client, "SET "+key+" 1")
	}
	m.restore(backup)
	for key, s := range theirs {
		for range 2 {
			if m.refuses(`such as "`+key, back(key)...); s.client.Exists(m.ctx, key).Val() != 1 {
				t.Fatalf("%s is gone", key)
			}
		}
		m.cli(back(key, "--mirror")...)
		m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
	}
}

func TestAWayBackThatStopsAfterARestoreHasErasedNothing(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	m.fill(m.baton(0), "cart:", 500, 1)
	backup := m.backUp()
	m.do(m.baton(0), "SET undone 1")
	m.cli(back...)
	had := m.contents(s.client)
	m.restore(backup)
	m.refuses(`such as "undone"`, append(back, "--batch-bytes", "1")...) // so each rollback is a batch
	m.refuses(`such as "undone"`, "follow", "--name", "anew", "--from", "snapshot", "--until", "now", "--redis", s.url)
	m.wantSame("after the refusal", m.contents(s.client), had)
}

func TestAWayBackThatAnotherDatabaseStopsHasErasedNothing(t *testing.T) {
	m := newMove(t)
	sources := []source{m.source(), m.source()} // by the database that has a foreign key, since either's rollback may come first
	back := func(i int) []string {
		return untilNow(wayBack(fmt.Sprint("back", i), sources[i].url, "--batch-bytes", "1"))
	}
	for i, s := range sources {
		m.do(m.dial(s.Addr, redisPassword, i), "SET theirs 1")
		m.cli(back(i)...)
	}
	write := func(valueBytes int) {
		for i := range sources {
			m.fill(m.baton(i), "cart:", 500, valueBytes)
		}
	}
	write(1)
	backup := m.backUp()
	write(2)
	for i := range sources {
		m.cli(back(i)...)
	}
	m.restore(backup)
	for i, s := range sources {
		other := m.dial(s.Addr, redisPassword, 1-i)
		had := m.contents(other)
		m.refuses(`such as "theirs"`, back(i)...)
		m.wantSame("after the refusal", m.contents(other), had)
	}
}

func TestANewWayBackKeepsWhatARestoreTookFromTheOldOne(t *testing.T) {
	m := newMove(t)
	s := m.source()
	anew := func(name string) []string {
		return []string{"follow", "--name", name, "--from", "snapshot", "--until", "now", "--redis", s.url}
	}
	m.do(m.baton(0), "SET cart 1")
	backup := m.backUp()
	m.do(m.baton(0), "SET order 1")
	m.do(m.baton(3), "SET job 1")
	m.cli(anew("back")...)
	m.restore(backup)
	m.refuses(`such as "order"`, append(anew("anew"), "--database", "0")...)
	m.refuses(`such as "job"`, append(anew("anew"), "--database", "3")...)
	m.cli(append(anew("anew"), "--mirror")...)
	m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
}

func TestTheWayBackKeepsWhatAnImportReplacedBeforeATrim(t *testing.T) {
	m := &move{depot: newDepot(t, testcluster.Options{
		Nodes: 1, Partitions: 1, Flags: []string{"--history-age", "10s", "--journal-size", "128MiB"}, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword},
	})}
	m.gateway = succeeds(m.StartGateway(m.ctx))(t).Addr
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	m.do(m.baton(0), "SET order 1")
	m.cli(back...)
	m.cli("import", "--replace", "--until", "now", m.source().url)
	node := m.dial(m.Addrs()[0], "", 0)
	soon(t, "the trim", func() bool {
		log := succeeds(node.Do(m.ctx, "CHANGES.LOG", 0).Slice())(t)
		return log[slices.Index(log, any("trimmed"))+1] == log[slices.Index(log, any("saved"))+1]
	})
	if m.refuses(`such as "order"`, back...); s.client.Exists(m.ctx, "order").Val() != 1 {
		t.Error("the key is gone")
	}
}

func TestTheWayBackCarriesOnAfterAKillAtASnapshotsEnd(t *testing.T) {
	t.Run("never restored", func(t *testing.T) { carryOnAfterAKillAtASnapshotsEnd(t, false) })
	t.Run("restored", func(t *testing.T) { carryOnAfterAKillAtASnapshotsEnd(t, true) })
}

func carryOnAfterAKillAtASnapshotsEnd(t *testing.T, restored bool) {
	m := newMove(t)
	if m.fill(m.baton(0), "cart:", 100, 1); restored {
		m.restore(m.backUp()) // so that a snapshot is at the trim point, unless its partition has changed since
		m.do(m.baton(0), "SET later 1")
	}
	s, file := m.source(), filepath.Join(t.TempDir(), "positions")
	back := []string{"follow", "--position-file", file, "--from", "snapshot", "--until", "now", "--redis", s.url}
	m.cli(back...)
	unsaved := regexp.MustCompile(`/[0-9a-f]{16}:[^"]*`).ReplaceAll(succeeds(os.ReadFile(file))(t), []byte("/snapshot"))
	m.must(os.WriteFile(file, unsaved, 0o600))
	m.do(m.baton(0), "FLUSHDB", "SET last 1")
	m.cli(back...)
	m.wantSame("after the second snapshot", m.contents(s.client), m.contents(m.baton(0)))
}

func TestAWayBackThatStartsInAnOutageKnowsThatItsNameIsUsed(t *testing.T) {
	m := &move{depot: newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 4, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword}})}
	m.gateway = succeeds(m.StartGateway(m.ctx))(t).Addr
	back := func(s source) []string { return untilNow(wayBack("back", s.url, "--database", "1")) }
	m.do(m.baton(1), "SET cart 1")
	m.cli(back(m.source())...)
	holder := m.Named(m.status().Databases[0].Partition.Active)
	holder.Kill()
	m.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	empty := m.source()
	following := m.start(back(empty)...)
	soon(t, "its look at the name", func() bool { return following.said("waiting") || empty.client.Exists(m.ctx, waysKey).Val() == 1 })
	m.must(holder.Restart(m.ctx))
	following.fails("does not know this name")
}

func TestTheWayBackRefusesARedisWhenBothSidesHaveLostIt(t *testing.T) {
	m := newMove(t)
	m.fill(m.baton(0), "cart:", 100, 1)
	m.restore(m.backUp()) // of before the name began
	empty := m.source()
	for range 2 {
		m.refuses("may have lost this name", untilNow(wayBack("back", empty.url))...)
	}
	m.cli("follow", "--name", "back", "--from", "snapshot", "--until", "now", "--redis", empty.url)
	m.wantSame("after the restore", m.contents(empty.client), m.contents(m.baton(0)))
}

func TestTheWayBackRefusesOldValuesWhenBothSidesHaveLostIt(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	write := func(c *redis.Client) {
		m.do(c, "SET cart new", "DEL jobs", "RPUSH jobs a b", "HSET seat row 1", "ZADD ranks 0.1 ada", "SET hold 1 EXAT 4000000000")
	}
	inRedis := []*redis.Client{s.client, m.dial(s.Addr, redisPassword, 1)}
	for database, c := range inRedis {
		write(m.baton(database))
		write(c)
	}
	m.restore(m.backUp()) // of before the name began
	for _, c := range inRedis {
		for _, older := range []string{"SET cart old", "RPOPLPUSH jobs jobs", "HSET seat row 0", "EXPIREAT hold 3000000000"} {
			m.do(c, older)
			m.refuses(`the key "`+strings.Fields(older)[1], back...)
			write(c)
		}
	}

	m.do(s.client, "CLIENT PAUSE 60000 WRITE") // which holds it up just after the comparison
	following := m.start(back...)
	soon(t, "its first write", func() bool { return strings.Contains(s.client.Info(m.ctx, "clients").Val(), "blocked_clients:1") })
	m.do(m.baton(0), "RPUSH jobs c")
	m.do(s.client, "CLIENT UNPAUSE")
	m.must(following.wait())
	m.wantSame("after a change behind the comparison", m.contents(s.client), m.contents(m.baton(0)))
}

func TestTheWayBackKeepsPartOfASnapshotThroughARestore(t *testing.T) {
	m := newMove(t)
	s, backup := m.source(), m.backUp()
	back := []string{"follow", "--name", "back", "--from", "snapshot", "--until", "now", "--redis", s.url}
	m.do(m.baton(0), "SET order 1")
	m.cli(back...)
	m.placeInSnapshots(s)
	m.restore(backup)
	if m.refuses(`such as "order"`, back...); s.client.Exists(m.ctx, "order").Val() != 1 {
		t.Error("the key is gone")
	}
}

func TestARunningWayBackKeepsPartOfASnapshotThroughARestore(t *testing.T) {
	m := newMove(t)
	m.do(m.baton(1), "SET cart 1")
	s, backup := m.source(), m.backUp()
	m.fill(m.baton(1), "order:", 10_000, 5000) // more than it reads ahead
	m.backUp()                                 // so the node's snapshot has them
	following := m.start("follow", "--name", "back", "--as-database", "1", "--from", "snapshot", "--batch-bytes", "1", "--redis", s.url)
	soon(t, "the first keys", func() bool { return s.client.DBSize(m.ctx).Val() > 10 })
	following.signal(syscall.SIGSTOP)
	m.restore(backup)
	had := s.client.DBSize(m.ctx).Val()
	following.signal(syscall.SIGCONT)
	following.await("going over to a restore")
	if following.fails(`such as "order:`); s.client.DBSize(m.ctx).Val() < had {
		t.Error("keys are gone")
	}
}

func TestTheWayBackKeepsPartOfASnapshotThroughARecovery(t *testing.T) {
	m := &move{depot: newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 1, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword}})}
	m.gateway = succeeds(m.StartGateway(m.ctx))(t).Addr
	s := m.source()
	back := func(name string) []string {
		return []string{"follow", "--name", name, "--database", "0", "--from", "snapshot", "--until", "now", "--redis", s.url}
	}
	m.do(m.baton(0), "SET order 1")
	m.cli(back("back")...)
	m.placeInSnapshots(s)
	m.Named(m.status().Partitions[0].Active).Kill()
	m.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	m.cli("recover", "--yes")
	for _, name := range []string{"anew", "back"} {
		if m.refuses("last copy", back(name)...); s.client.Exists(m.ctx, "order").Val() != 1 {
			t.Fatal("the key is gone")
		}
	}
	m.cli(append(back("back"), "--mirror")...)
	m.cli(back("back")...)
}

// placeInSnapshots leaves the places as a run does that is killed in its snapshots.
func (m *move) placeInSnapshots(s source) {
	position := regexp.MustCompile(`"branch":"\w+","seq":\d+`)
	for field, place := range s.client.HGetAll(m.ctx, placesKey).Val() {
		m.do(s.client, "HSET "+placesKey+" "+field+" "+position.ReplaceAllString(place, `"branch":"0000000000000000","seq":0`))
	}
}
