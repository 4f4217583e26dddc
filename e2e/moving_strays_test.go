//go:build interop

package e2e_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

const (
	waysKey   = "baton:follow:ways{baton:follow:history}"
	placesKey = "baton:follow:places{baton:follow:history}"
)

func TestTheWayBackFindsForeignKeysAfterItsFirstStart(t *testing.T) {
	m := newMove(t)
	cases := []string{"added later", "there before an upgrade", "none, with an upgrade", "never looked for"}
	sources := make([]source, len(cases))
	back := func(i int) []string { return untilNow(wayBack(fmt.Sprint("back", i), sources[i].url)) }
	for i, c := range cases {
		if sources[i] = m.source(); c == "never looked for" {
			m.do(sources[i].client, "SET theirs 1", "ACL SETUSER default -scan")
		}
		m.cli(back(i)...)
	}
	m.fill(m.baton(0), "cart:", 100, 1)
	for i, c := range cases {
		s := sources[i]
		m.cli(back(i)...)
		if !strings.HasPrefix(c, "none") {
			m.do(s.client, "SET theirs 1")
		}
		if strings.Contains(c, "upgrade") { // leave Redis as a release without a ledger would have
			m.do(s.client, "DEL "+waysKey+" "+placesKey, "SET baton:follow:history "+m.status().History)
		}
	}
	for _, key := range m.baton(0).Keys(m.ctx, "cart:1*").Val() { // Redis has these only because it lags
		m.do(m.baton(0), "DEL "+key)
	}
	for i := range cases {
		m.cli(back(i)...)
	}
	m.restore(m.backUp())
	for i, c := range cases {
		s := sources[i]
		if m.do(s.client, "ACL SETUSER default +scan"); strings.HasPrefix(c, "none") {
			m.cli(back(i)...)
		} else {
			if m.refuses("pass --mirror", back(i)...); s.client.Exists(m.ctx, "theirs").Val() != 1 {
				t.Errorf("a key that was %s is gone", c)
			}
			m.cli(append(back(i), "--mirror")...)
		}
		m.wantSame(c, m.contents(s.client), m.contents(m.baton(0)))
	}
}

// The application keeps deleting keys, which Redis has for a moment longer. Only the one that it never wrote is foreign.
func TestARunningWayBackFindsAForeignKeyAndNoOther(t *testing.T) {
	m := newMove(t)
	s := m.source()
	following := m.following(wayBack("back", s.url))
	m.do(s.client, "SET zzz:theirs 1")
	noted := func() bool { return strings.Contains(fmt.Sprint(s.client.HVals(m.ctx, waysKey).Val()), `"foreign"`) }
	for !noted() {
		pipe := m.baton(0).Pipeline()
		for i := range 200 {
			pipe.Set(m.ctx, fmt.Sprint("lock", i), 1, 0)
		}
		for i := range 200 {
			pipe.Del(m.ctx, fmt.Sprint("lock", i))
		}
		succeeds(pipe.Exec(m.ctx))(t)
	}
	m.must(following.stop())
	m.restore(m.backUp())
	m.refuses(`such as "zzz:theirs"`, untilNow(wayBack("back", s.url))...)
}

func TestTheWayBackNoticesAnEvictionThatRedisHasForgotten(t *testing.T) {
	m := newMove(t)
	for i, evicted := range []string{"nothing", "a key", "its ways"} {
		s, prefix := m.source(), fmt.Sprint("cart", i, ":")
		back := untilNow(wayBack(fmt.Sprint("back", i), s.url, "--prefix", prefix))
		m.cli(back...)
		m.fill(m.baton(0), prefix, 100, 1)
		m.do(m.baton(0), "SET "+prefix+"volatile 1 EX 3600")
		m.cli(back...)
		switch evicted {
		case "a key":
			m.do(s.client, "CONFIG SET maxmemory-policy volatile-lru maxmemory 1")
			soon(t, "the eviction", func() bool { return s.client.Exists(m.ctx, prefix+"volatile").Val() == 0 })
			m.do(s.client, "CONFIG SET maxmemory 0")
		case "its ways":
			m.do(s.client, "DEL "+waysKey)
		}
		m.do(s.client, "SAVE")
		m.must(s.Restart(m.ctx))
		m.fill(m.baton(0), prefix+"later", 100, 1) // Redis lacks these only because it lags
		for range 2 {
			if evicted == "nothing" {
				m.cli(back...)
			} else {
				m.refuses("has lost changes", back...)
			}
		}
		m.cli("follow", "--name", fmt.Sprint("anew", i), "--prefix", prefix, "--from", "snapshot", "--until", "now", "--mirror", "--redis", s.url)
		if n := len(s.client.Keys(m.ctx, prefix+"*").Val()); n != 201 {
			t.Errorf("with %s evicted, a snapshot left %d keys", evicted, n)
		}
	}
}

func TestAFlushDeletesNoForeignKeyOnTheWayBack(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.do(s.client, "SET {ours}theirs 1")
	m.cli(back...)
	m.do(m.baton(0), "SET ours 1", "FLUSHDB", "SET later 1")
	if m.refuses(`such as "{ours}theirs"`, back...); s.client.Exists(m.ctx, "{ours}theirs").Val() != 1 {
		t.Error("it is gone")
	}
	m.cli(append(back, "--mirror")...)
	m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
}

// Each side expires such a hash by its own clock, as it does a key with a deadline.
func TestAHashWhoseFieldsAreAllAboutToExpireIsNotForeign(t *testing.T) {
	m := newMove(t)
	for i, lasting := range []bool{false, true} {
		s := m.source()
		back := untilNow(wayBack(fmt.Sprint("back", i), s.url))
		for field := range 1500 {
			m.do(s.client, fmt.Sprintf("HSETEX holds EX 55 FIELDS 1 seat%d ada", field))
		}
		if lasting {
			m.do(s.client, "HSET holds owner bob")
		}
		m.cli(back...)
		if m.do(m.baton(0), "SET {holds}ours 1", "FLUSHDB"); lasting {
			m.refuses(`such as "holds"`, back...)
		} else {
			m.cli(back...)
		}
	}
}

func TestARunningWayBackNoticesAnEvictionJustBeforeARestart(t *testing.T) {
	m := newMove(t)
	for i, evicts := range []bool{false, true} {
		s, prefix := m.source(), fmt.Sprint("cart", i, ":")
		back := wayBack(fmt.Sprint("back", i), s.url, "--prefix", prefix)
		m.cli(untilNow(back)...)
		m.fill(m.baton(0), prefix, 100, 1)
		m.do(m.baton(0), "SET "+prefix+"volatile 1 EX 3600")
		m.cli(untilNow(back)...)
		following := m.following(back)
		if following.signal(syscall.SIGSTOP); evicts {
			m.do(s.client, "CONFIG SET maxmemory-policy volatile-lru maxmemory 1")
			soon(t, "the eviction", func() bool { return s.client.Exists(m.ctx, prefix+"volatile").Val() == 0 })
			m.do(s.client, "CONFIG SET maxmemory 0")
		}
		m.do(s.client, "SAVE")
		m.must(s.Restart(m.ctx))
		m.fill(m.baton(0), prefix+"later", 100, 1) // Redis lacks these only because it lags
		if following.signal(syscall.SIGCONT); evicts {
			following.fails(`such as the key "` + prefix + `volatile"`)
			m.refuses("has lost changes", untilNow(back)...)
			continue
		}
		runID := s.client.InfoMap(m.ctx, "server").Item("Server", "run_id")
		soon(t, "the comparison", func() bool { return strings.Contains(fmt.Sprint(s.client.HVals(m.ctx, waysKey).Val()), runID) })
		m.must(following.stop())
	}
}

func TestTheWayBackNoticesAnEvictionThatAResetHides(t *testing.T) {
	m := newMove(t)
	app := m.baton(0)
	busy, stop := context.WithCancel(m.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() { // so the first key's partition is past any run's end
		for busy.Err() == nil {
			app.Incr(busy, "{cart0:volatile}count")
		}
	})
	for i, c := range []string{"stopped", "running", "running after an earlier reset"} {
		s, prefix := m.source(), fmt.Sprint("cart", i, ":")
		back := wayBack(fmt.Sprint("back", i), s.url, "--prefix", prefix)
		m.cli(untilNow(back)...)
		if m.do(m.baton(0), "SET "+prefix+"volatile 1 EX 3600"); c != "running" {
			m.do(s.client, "CONFIG RESETSTAT")
		}
		m.fill(m.baton(0), prefix, 100, 1) // Redis lacks these only because it lags
		m.cli(untilNow(back)...)
		hide := func() {
			m.evict(s, prefix+"volatile")
			m.do(s.client, "CONFIG RESETSTAT")
		}
		if c == "stopped" {
			hide()
		} else {
			following := m.following(back)
			following.signal(syscall.SIGSTOP)
			hide()
			following.signal(syscall.SIGCONT)
			following.fails("has lost changes")
		}
		m.refuses("has lost changes", untilNow(back)...)
	}
}

// No search has come to the key. But the restore has changed nothing, so it cannot be one that was taken back.
func TestTheWayBackKeepsAForeignKeyFromJustBeforeARestore(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	m.do(m.baton(0), "SET ours 1")
	m.cli(back...)
	m.do(s.client, "SET {ours}theirs 1")
	m.restore(m.backUp())
	for range 2 {
		if m.refuses(`such as "{ours}theirs"`, back...); s.client.Exists(m.ctx, "ours", "{ours}theirs").Val() != 2 {
			t.Fatal("a key is gone")
		}
		m.do(m.baton(0), "INCR ours")
	}
	m.cli(append(back, "--mirror")...)
	m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
}

func TestTheWayBackHoldsOnlyNewEvictionsAgainstANewPrimary(t *testing.T) {
	m := newMove(t)
	s, next := m.source(), m.source()
	m.do(next.client, "SET cached 1 EX 3600")
	m.evict(next, "cached")
	m.do(next.client, "REPLICAOF "+strings.Replace(s.Addr, ":", " ", 1))
	following := m.following(wayBack("back", s.url))
	m.do(m.baton(0), "SET volatile 1 EX 3600")
	m.awaitKey(next.client, "volatile")
	m.do(s.client, "FAILOVER")
	runID := next.client.InfoMap(m.ctx, "server").Item("Server", "run_id")
	soon(t, "the comparison", func() bool {
		return strings.Contains(fmt.Sprint(next.client.HVals(m.ctx, waysKey).Val()), runID) || following.said("has lost")
	})
	m.must(following.stop())
	m.cli(untilNow(wayBack("back", next.url))...)
	m.evict(next, "volatile")
	m.refuses("evicted", untilNow(wayBack("back", next.url))...)
}

func (m *move) evict(s source, key string) {
	m.do(s.client, "CONFIG SET maxmemory-policy volatile-lru maxmemory 1")
	soon(m.t, "the eviction", func() bool { return s.client.Exists(m.ctx, key).Val() == 0 })
	m.do(s.client, "CONFIG SET maxmemory 0")
}

// To the first primary, the second one's evictions are deletions.
func TestTheWayBackNoticesAnEvictionBetweenAFailoverAndAFailback(t *testing.T) {
	m := newMove(t)
	s := m.source()
	other, back := m.replicaOf(s), untilNow(wayBack("back", s.url))
	failOver := func(from, to source) {
		m.do(from.client, "FAILOVER")
		soon(t, "the failover", func() bool {
			return strings.Contains(to.client.Info(m.ctx).Val(), "role:master") && strings.Contains(from.client.Info(m.ctx).Val(), "master_link_status:up")
		})
	}
	m.cli(back...)
	m.do(m.baton(0), "SET volatile 1 EX 3600")
	for _, evicts := range []bool{false, true} {
		m.cli(back...)
		if failOver(s, other); evicts {
			m.evict(other, "volatile")
		}
		failOver(other, s)
	}
	m.refuses(`such as the key "volatile"`, back...)
}

func TestAChangeThatIsSentAgainHidesNoEviction(t *testing.T) {
	m := newMove(t)
	s, file := m.source(), filepath.Join(t.TempDir(), "positions")
	back := []string{"follow", "--position-file", file, "--from", "now", "--until", "now", "--redis", s.url}
	m.cli(back...)
	earlier := succeeds(os.ReadFile(file))(t)
	m.do(m.baton(0), "SET volatile 1 EX 3600")
	m.cli(back...)
	m.must(os.WriteFile(file, earlier, 0o600)) // as if it had been killed before it saved
	m.evict(s, "volatile")
	m.do(s.client, "SAVE")
	m.must(s.Restart(m.ctx))
	m.refuses(`such as the key "volatile"`, back...)
}

func TestAForeignKeyWithAnEmptyNameIsRemembered(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.must(s.client.Set(m.ctx, "", 1, 0).Err())
	m.cli(back...)
	m.must(m.baton(0).Set(m.ctx, "", 2, 0).Err()) // so that no later search finds it
	m.do(m.baton(0), "FLUSHDB")
	m.refuses(`such as ""`, back...)
}
