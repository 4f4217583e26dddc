//go:build interop

package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/testcluster"
)

// frail is a cluster that giveUpPartition0 works on.
var frail = testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8}

func (m *move) giveUpPartition0() {
	m.Named(m.status().Partitions[0].Active).Kill()
	m.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	m.cli("recover", "--yes")
	m.replaceGateway()
}

// wantEnded tries the way back's own command, and then those with which an operator might start again.
func (m *move) wantEnded(why string, s source, back []string) {
	m.t.Helper()
	had := m.contents(s.client)
	for _, args := range [][]string{back, back, untilNow(fillBack("anew", s.url)), {"follow", "--until", "now", "--redis", s.url}} {
		m.refuses(why, args...)
	}
	m.wantSame("after the refusals", m.contents(s.client), had)
}

func TestTheWayBackEndsWhenTheClusterTakesChangesBack(t *testing.T) {
	for name, c := range map[string]struct {
		why  string
		lose func(m *move, backup string)
	}{
		"a restore":  {"restored or recovered", func(m *move, backup string) { m.restore(backup) }},
		"a recovery": {"restored or recovered", func(m *move, _ string) { m.giveUpPartition0() }},
		"an import":  {"import --replace", func(m *move, _ string) { m.replaceAsEarlierReleasesDid(m.baton(0)) }},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMoveWith(t, frail)
			stopped, running := m.source(), m.target()
			m.fill(stopped.client, "cart:", 100, 1)
			back := m.cutOver(stopped)
			backup := m.backUp() // which lacks the names
			following := m.following(fillBack("running", running.url))
			m.fill(m.baton(0), "cart:", 100, 2) // so only values are taken back
			newest := m.contents(m.baton(0))
			m.cli(back...)
			soon(t, "the new values", func() bool { return fmt.Sprint(m.contents(running.client)) == fmt.Sprint(newest) })

			c.lose(m, backup)
			following.fails(c.why)
			m.fill(m.baton(0), "cart:", 100, 3)
			m.wantEnded(c.why, stopped, back)
			m.wantSame("in the running way back's Redis", m.contents(running.client), newest)
			m.wantSame("in the stopped way back's Redis", m.contents(stopped.client), newest)

			empty := m.target()
			m.cli(untilNow(fillBack("next", empty.url))...)
			m.wantSame("in an empty Redis", m.contents(empty.client), m.contents(m.baton(0)))
		})
	}
}

func TestTheWayBackEndsAtATrim(t *testing.T) {
	m := newMoveWith(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--history-age", "10s", "--journal-size", "128MiB"}})
	s := m.source()
	m.do(s.client, "SET order 1")
	back := m.cutOver(s)
	m.do(m.baton(0), "DEL order")
	node := m.dial(m.Addrs()[0], "", 0)
	soon(t, "the trim", func() bool {
		log := succeeds(node.Do(m.ctx, "CHANGES.LOG", 0).Slice())(t)
		return log[slices.Index(log, any("trimmed"))+1] == log[slices.Index(log, any("saved"))+1]
	})
	m.wantEnded("as after a trim", s, back)
}

func TestASnapshotThatIsCutShortStartsAgainUnlessTheClusterHasLostKeys(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "a restore", "a recovery", "a restore, while it is frozen"} {
		t.Run(meanwhile, func(t *testing.T) {
			options := frail
			options.Partitions = 1
			m := newMoveWith(t, options)
			s, backup := m.target(), m.backUp()
			m.fill(m.baton(0), "order:", 10_000, 5000) // more than it reads ahead
			m.backUp()                                 // so the node's snapshot has them
			back := fillBack("back", s.url, "--database", "0")
			following := m.start(append(back, "--batch-bytes", "1")...)
			soon(t, "the first keys", func() bool { return s.client.DBSize(m.ctx).Val() > 10 })
			if following.signal(syscall.SIGSTOP); !strings.Contains(meanwhile, "frozen") {
				following.signal(syscall.SIGKILL)
			}
			had := s.client.Keys(m.ctx, "order:*").Val()
			switch meanwhile {
			case "nothing":
				m.do(m.baton(0), "DEL "+had[0])
				m.backUp()
				m.cli(untilNow(back)...)
				m.wantSame("after the second snapshot", m.contents(s.client), m.contents(m.baton(0)))
				return
			case "a recovery":
				m.giveUpPartition0()
			default:
				m.restore(backup)
			}
			if strings.Contains(meanwhile, "frozen") {
				following.signal(syscall.SIGCONT)
				following.fails("restored or recovered")
			}
			if m.refuses("restored or recovered", untilNow(back)...); s.client.Exists(m.ctx, had...).Val() != int64(len(had)) {
				t.Error("keys are gone")
			}
		})
	}
}

func TestTheWayBackNeverTouchesWhatTheImportLeftOut(t *testing.T) {
	m := newMove(t)
	m.restore(m.backUp()) // a loss from before the seal ends nothing
	for _, sealing := range [][]string{{"--until", "now"}, {"--verify"}} {
		m.do(m.baton(0), "FLUSHALL")
		s := m.source()
		m.fill(s.client, "cart:", 100, 1)
		m.do(s.client, "XGROUP CREATE orders "+unholdableGroup+" 0 MKSTREAM", "SETRANGE long 17000000 x", "RPUSH jobs a "+strings.Repeat("x", 17<<20))
		m.refuses("left out 3 keys", "import", "--until", "now", s.url)
		if m.lock(s.client); sealing[0] != "--verify" {
			m.do(m.baton(0), "FLUSHALL")
		}
		m.refuses("Redis is sealed", append([]string{"import", "--seal", s.url}, sealing...)...)
		back := untilNow(wayBack("back", s.url))
		m.do(m.baton(0), "FLUSHALL")
		if m.cli(back...); s.client.Exists(m.ctx, "orders", "long", "jobs", "cart:1").Val() != 3 || s.client.Exists(m.ctx, "cart:1").Val() != 0 {
			t.Errorf("after a flush, Redis has %.20q", s.client.Keys(m.ctx, "[^b]*").Val())
		}
		m.do(m.baton(0), "RPUSH jobs new")
		if m.refuses("the import left out", back...); s.client.LLen(m.ctx, "jobs").Val() != 2 {
			t.Error("the list has been replaced")
		}
	}
}

func TestTheWayBackEndsOnceRedisIsNotItsOwn(t *testing.T) {
	m := newMove(t)
	unlock, lock := "ACL SETUSER default +@all", "ACL SETUSER default "+noWrites()
	for _, c := range []struct {
		why              string
		running          bool
		inRedis, inBaton []string
		afterwards       string
	}{
		{`"default" may write`, true, []string{unlock, "SET cart theirs"}, nil, lock},
		{`"job" may write`, false, []string{"ACL SETUSER job on ~* +set"}, nil, "ACL DELUSER job"},
		{"may evict keys", true, []string{"CONFIG SET maxmemory-policy volatile-lru"}, nil, "CONFIG SET maxmemory-policy noeviction"},
		{"has evicted keys", false, []string{"CONFIG SET maxmemory-policy volatile-lru maxmemory 1", "GET hold", "CONFIG SET maxmemory-policy noeviction maxmemory 0"}, nil, "CONFIG RESETSTAT"},
		{"another program may have written", false, []string{unlock, "SET theirs 1", lock}, []string{"FLUSHALL"}, "PING"},
		{"another program may have written", false, []string{unlock, "SET theirs 1", "CONFIG RESETSTAT", lock}, []string{"FLUSHALL"}, "PING"},
	} {
		s := m.source()
		m.do(s.client, "SET cart 1", "SET hold 1 EX 3600")
		back := m.cutOver(s)
		if c.running {
			following := m.following(wayBack("back", s.url))
			m.do(s.client, c.inRedis...)
			following.fails(c.why)
		} else {
			m.cli(back...)
			m.do(s.client, c.inRedis...)
			m.do(m.baton(0), c.inBaton...)
			m.refuses(c.why, back...)
		}
		m.do(s.client, c.afterwards)
		m.do(m.baton(0), "SET cart 2")
		if m.wantEnded(c.why, s, back); c.inBaton != nil && s.client.Exists(m.ctx, "theirs").Val() != 1 {
			t.Error("the other program's key is gone")
		}
	}
}

func TestTheWayBackDoesNotVouchForALockThatMayHaveBeenLifted(t *testing.T) {
	m := newMove(t)
	for _, lift := range []func(source){
		func(s source) { m.do(s.client, "ACL SETUSER default +@all") },
		func(s source) { m.do(s.client, "SAVE"); m.must(s.Restart(m.ctx)) },
	} {
		s := m.source()
		m.do(s.client, "SET cart 1")
		back := m.cutOver(s)
		m.cli(back...)
		lift(s)
		m.do(m.dial(s.Addr, redisPassword, 0), "SET cart theirs", "ACL SETUSER default "+noWrites())
		m.do(m.baton(0), "SET order 1")
		m.refuses("only baton import --verify can show", back...)
		m.refuses("differ in 1 key", "import", "--verify", s.url)

		m.do(m.asOwner(s.Addr), "SET cart 1", "DEL baton:follow:seal")
		m.says("is sealed", "import", "--verify", "--seal", s.url)
		m.cli(back...)
	}
}

func TestTheWayBackNoticesEveryLossInRedis(t *testing.T) {
	m := newMove(t)
	for _, loss := range []string{"while it is idle", "while it is stopped", "of the seal"} {
		s := m.target()
		m.do(s.client, "SET cart old", "SET deleted 1", "SAVE", "SET cart new", "DEL deleted")
		back := m.cutOver(s)
		following := m.following(wayBack("back", s.url))
		if loss != "of the seal" {
			m.do(s.client, "SAVE")
		}
		for _, key := range []string{"order", "next"} { // only a later batch shows that the first counts as accepted
			m.do(m.baton(0), "SET "+key+" 1")
			m.awaitKey(s.client, key)
		}
		if loss == "while it is stopped" {
			m.must(following.stop())
			m.do(m.baton(0), "SET later 1") // in a partition that loses nothing
		}
		m.must(s.Restart(m.ctx))
		s.client = m.asOwner(s.Addr)
		switch loss {
		case "of the seal":
			following.fails("Redis has lost it")
			m.refuses("has no seal", back...)
			m.refuses("it has keys", fillBack("anew", s.url)...)
			continue
		case "while it is idle":
			following.fails("has lost changes")
		}
		m.wantEnded("has lost changes", s, back)
	}
	empty := m.target()
	m.refuses("run baton forget", untilNow(fillBack("back", empty.url))...)
	m.cli("forget", "back")
	m.cli(untilNow(fillBack("back", empty.url))...)
	m.wantSame("in an empty Redis", m.contents(empty.client), m.contents(m.baton(0)))
}

func TestTheWayBackNoticesTheLossOfAShardThatItNeverWroteTo(t *testing.T) {
	m := newMove(t)
	cluster, app := m.startRedisCluster(1)
	shard, url := (resp.Slot([]byte("baton:follow:seal"))*3/16384+1)%3, "redis://baton@"+cluster.Servers[0].Addr
	m.do(app, "SET "+keyOn(shard, 3)+" 1")
	m.lock(cluster.Clients...)
	m.cli("import", "--seal", "--until", "now", url)
	m.must(cluster.Servers[shard].Restart(m.ctx))
	m.must(cluster.WaitSettled(m.ctx))
	m.lock(cluster.Clients...)
	m.refuses("has lost changes", untilNow(wayBack("back", url))...)
}
