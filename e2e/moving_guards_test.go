//go:build interop

package e2e_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

// A source is a Valkey with a client.
type source struct {
	*valkey.Server
	client *redis.Client
	url    string
}

func (m *move) source(flags ...string) source {
	s := m.startRedis(flags...)
	return source{s, m.dial(s.Addr, redisPassword, 0), "redis://baton@" + s.Addr}
}

func (m *move) replicaOf(primary source, flags ...string) source {
	host, port, _ := net.SplitHostPort(primary.Addr)
	replica := m.source(append([]string{"--replicaof", host, port}, flags...)...)
	soon(m.t, "the replica", func() bool { return strings.Contains(replica.client.Info(m.ctx).Val(), "master_link_status:up") })
	return replica
}

func (m *move) fill(c redis.UniversalClient, prefix string, keys, valueBytes int) {
	m.t.Helper()
	succeeds(c.Pipelined(m.ctx, func(p redis.Pipeliner) error {
		for i := range keys {
			p.Set(m.ctx, fmt.Sprint(prefix, i), strings.Repeat("x", valueBytes), 0)
		}
		return nil
	}))(m.t)
}

func (m *move) awaitKey(c redis.UniversalClient, key string) {
	m.t.Helper()
	soon(m.t, key, func() bool { return c.Exists(m.ctx, key).Val() == 1 })
}

// importing returns once a new key has come through the stream.
func (m *move) importing(s source, flags ...string) *background {
	m.t.Helper()
	m.do(m.baton(0), "FLUSHALL")
	m.do(s.client, "SET loaded 1")
	b := m.start(append([]string{"import", s.url}, flags...)...)
	m.awaitKey(m.baton(0), "loaded")
	m.do(s.client, "SET streamed 1")
	m.awaitKey(m.baton(0), "streamed")
	return b
}

func (b *background) fails(why string) {
	b.t.Helper()
	if err := b.wait(); err == nil || !b.said(why) {
		b.t.Errorf("want a failure with %q, got %v", why, err)
	}
}

// outrun has the source run commands while the import's link is broken for longer than the source remembers.
func (m *move) outrun(importing *background, s source, commands ...string) {
	importing.signal(syscall.SIGSTOP)
	m.do(s.client, "CLIENT KILL TYPE replica")
	m.do(s.client, commands...)
	for range 20 {
		m.do(s.client, "SET filler "+strings.Repeat("x", 10_000), "DEL filler")
	}
	importing.signal(syscall.SIGCONT)
}

func TestImportKeepsWhatItsSourceLoses(t *testing.T) {
	m := newMove(t)
	for name, c := range map[string]struct {
		why  string
		lose func(*background, source)
	}{
		"a restart":       {"cannot resume", func(_ *background, s source) { m.must(s.Restart(m.ctx)) }},
		"a flush":         {"has been flushed", func(_ *background, s source) { m.do(s.client, "FLUSHALL") }},
		"a renamed flush": {"has been flushed", func(_ *background, s source) { m.do(s.client, "wipe") }},
		"an unseen flush": {"cannot resume", func(b *background, s source) { m.outrun(b, s, "FLUSHALL", "SET later 1") }},
		"an unseen flush, and a reset of the counts": {"cannot resume", func(b *background, s source) {
			m.outrun(b, s, "FLUSHALL", "CONFIG RESETSTAT", "SET later 1")
		}},
		"an unseen flush, a reset and another replica": {"cannot resume", func(b *background, s source) {
			b.signal(syscall.SIGSTOP)
			m.do(s.client, "CLIENT KILL TYPE replica", "FLUSHALL", "CONFIG RESETSTAT", "SET later 1")
			m.replicaOf(s).Kill()
			m.outrun(b, s)
		}},
		"an unseen flush, whose client left": {"cannot resume", func(b *background, s source) { // Redis 8 never counts that one
			b.signal(syscall.SIGSTOP)
			m.do(s.client, "CLIENT KILL TYPE replica", "DEBUG POPULATE 300000")
			m.beginFlush(s).Close()
			m.outrun(b, s, "SET later 1")
		}},
		"an old file": {"cannot resume", func(_ *background, s source) {
			m.do(s.client, "SAVE", "SET unsaved 1")
			m.awaitKey(m.baton(0), "unsaved")
			m.must(s.Restart(m.ctx))
		}},
		"a flush and a restart": {"cannot resume", func(b *background, s source) {
			b.signal(syscall.SIGSTOP)
			m.do(s.client, "CLIENT KILL TYPE replica", "FLUSHALL", "SET later 1", "SAVE")
			m.must(s.Restart(m.ctx))
			b.signal(syscall.SIGCONT)
		}},
		"a cutover": {"cannot resume", func(b *background, s source) {
			m.do(m.baton(0), "SET order 1")
			m.outrun(b, s)
		}},
	} {
		s := m.source("--repl-backlog-size", "16kb", "--rename-command", "FLUSHDB", "wipe", "--enable-debug-command", "yes")
		m.fill(s.client, "cart:", 100, 1)
		importing := m.importing(s)
		c.lose(importing, s)
		importing.fails(c.why)
		if n, want := m.baton(0).DBSize(m.ctx).Val(), int64(102); n < want || n == want && (name == "an old file" || name == "a cutover") {
			t.Errorf("after %s, %d keys are left", name, n)
		}
	}
}

// The import lags, and has keys to copy from a source that has since been flushed.
func TestImportCopiesNothingFromBeyondAFlush(t *testing.T) {
	m := newMove(t)
	for _, c := range []struct {
		flushed int
		reset   bool // the source's counts of commands are, before and after
	}{{0, false}, {3, false}, {0, true}, {3, true}} {
		s := m.source()
		m.do(s.client, "RPUSH gone a b", "RPUSH again a b", "RPUSH emptied a")
		importing := m.importing(s)
		if c.reset {
			m.do(s.client, "CONFIG RESETSTAT", "RPUSH first a", "RPOPLPUSH first copied")
			m.awaitKey(m.baton(0), "copied")
		}
		importing.signal(syscall.SIGSTOP)
		m.do(s.client, "RPOPLPUSH gone taken", "RPOPLPUSH again taken", "RPOPLPUSH emptied taken", "SET filler "+strings.Repeat("x", 2<<20))
		m.do(m.dial(s.Addr, redisPassword, c.flushed), "FLUSHDB")
		if m.do(s.client, "RPUSH again new"); c.reset {
			m.do(s.client, "CONFIG RESETSTAT")
		}
		if importing.signal(syscall.SIGCONT); c.flushed != 0 {
			m.must(importing.stop())
			m.wantSame("after a flush of another database", m.contents(s.client), m.contents(m.baton(0)))
			continue
		}
		importing.fails("has been flushed")
		for _, key := range []string{"gone", "again"} {
			if first := m.baton(0).LIndex(m.ctx, key, 0).Val(); first != "a" {
				t.Errorf("in case %v, the list %s starts with %q", c, key, first)
			}
		}
	}
}

// beginFlush returns once the keys are gone. Redis 8 answers, and counts the flush, only when it has freed them.
func (m *move) beginFlush(s source) net.Conn {
	conn := succeeds(net.Dial("tcp", s.Addr))(m.t)
	succeeds(fmt.Fprintf(conn, "AUTH %q\r\nFLUSHALL\r\n", redisPassword))(m.t)
	for succeeds(s.client.DBSize(m.ctx).Result())(m.t) > 0 {
		runtime.Gosched()
	}
	return conn
}

func TestImportCopiesNothingFromBeyondAFlushThatIsStillFreeing(t *testing.T) {
	m := newMove(t)
	s := m.source("--enable-debug-command", "yes")
	visit := func(name string) {
		for i := range 200 {
			m.do(s.client, fmt.Sprint("RPUSH visitors:", i, " ", name), fmt.Sprintf("SORT visitors:%d ALPHA STORE visitors:%[1]d", i)) // which Baton lacks
		}
	}
	visit("ada")
	importing := m.importing(s)
	importing.signal(syscall.SIGSTOP)
	visit("bob")
	m.do(s.client, "SET filler "+strings.Repeat("x", 2<<20), "DEBUG POPULATE 2000000") // which is not replicated
	defer m.beginFlush(s).Close()
	importing.signal(syscall.SIGCONT)
	importing.fails("has been flushed")
	if n := len(m.baton(0).Keys(m.ctx, "visitors:*").Val()); n != 200 {
		t.Errorf("%d keys are left", n)
	}
}

// Some copy is always waiting for the stream, and there are more than may be held at once.
func TestImportCatchesUpWhileKeysMustBeCopiedAllTheTime(t *testing.T) {
	m := newMove(t)
	s := m.source("--rdbcompression", "no")
	m.do(s.client, "SETRANGE {a}page 1000000 x")
	importing := m.importing(s)
	importing.signal(syscall.SIGSTOP)
	for i := range 100 {
		m.do(s.client, fmt.Sprint("COPY {a}page {b}page", i))
	}
	m.do(s.client, "SET filler "+strings.Repeat("x", 2<<20), "APPEND {b}page0 y", "APPEND {b}page99 y")
	writing, stopWriting := context.WithCancel(m.ctx)
	defer stopWriting()
	go func() {
		for i := 0; writing.Err() == nil; i++ {
			s.client.RPush(writing, "jobs", i)
			s.client.Do(writing, "RPOPLPUSH", "jobs", "taken")
		}
	}()
	importing.signal(syscall.SIGCONT)
	m.awaitKey(m.baton(0), "taken")
	taken := s.client.LLen(m.ctx, "taken").Val()
	m.must(importing.stop())
	if n := m.baton(0).LLen(m.ctx, "taken").Val(); n < taken {
		t.Errorf("it ended with %d of %d jobs", n, taken)
	}
	stopWriting()
	for i := range 100 {
		if key := fmt.Sprint("{b}page", i); m.baton(0).Get(m.ctx, key).Val() != s.client.Get(m.ctx, key).Val() {
			t.Errorf("%s differs", key)
		}
	}
}

func TestImportLoadsAnewAndRepeatsAFlushWhenItMirrors(t *testing.T) {
	m := newMove(t)
	s := m.source("--repl-backlog-size", "16kb", "--rename-command", "FLUSHDB", "wipe")
	m.do(s.client, "SET gone 1", "RPUSH jobs a b")
	importing := m.importing(s, "--mirror")
	m.outrun(importing, s, "DEL gone", "LPOP jobs", "SET later 1")
	importing.await("loaded anew")
	m.awaitKey(m.baton(0), "later")
	soon(t, "the sweep", func() bool { return m.baton(0).Exists(m.ctx, "gone").Val() == 0 })
	importing.awaitReload()
	m.must(importing.stop())
	m.wantSame("after a gap", m.contents(s.client), m.contents(m.baton(0)))

	importing = m.importing(s, "--mirror")
	m.do(s.client, "wipe", "INCR later")
	m.must(importing.stop())
	m.wantSame("after a renamed flush", m.contents(s.client), m.contents(m.baton(0)))
}

func TestImportTakesNoOtherServerForItsSource(t *testing.T) {
	m := newMove(t)
	for _, stranger := range []bool{false, true} {
		s, other := m.source(), m.source("--repl-diskless-load", "swapdb") // so it restarts with no file
		m.do(other.client, "REPLICAOF "+strings.Replace(s.Addr, ":", " ", 1))
		soon(t, "the replica", func() bool { return strings.Contains(other.client.Info(m.ctx).Val(), "master_link_status:up") })
		importing := m.importing(s, "--mirror")
		if stranger {
			m.must(other.Restart(m.ctx))
			m.do(m.dial(other.Addr, redisPassword, 0), "SET theirs 1")
		} else {
			m.do(other.client, "REPLICAOF NO ONE")
			importing.await("msg=following")
			surveys := strings.Count(string(importing.output.read()), "msg=following")
			soon(t, "a survey of both", func() bool { return strings.Count(string(importing.output.read()), "msg=following") > surveys+1 })
		}
		m.do(s.client, "SET later 1")
		m.awaitKey(m.baton(0), "later")
		s.Freeze()
		importing.await("found no primary")
		s.Thaw()
		if m.must(importing.stop()); importing.said("failed over") {
			t.Errorf("it went over to the other server (a stranger: %t)", stranger)
		}
		m.wantSame("after the stall", m.contents(s.client), m.contents(m.baton(0)))
	}
}

func TestImportFollowsAPlannedFailover(t *testing.T) {
	m := newMove(t)
	s := m.source()
	replica := m.replicaOf(s)
	importing := m.importing(s)
	m.awaitKey(replica.client, "streamed")
	m.do(replica.client, "REPLICAOF NO ONE", "SET early 1")
	importing.await("both primaries")
	m.do(s.client, "REPLICAOF "+strings.Replace(replica.Addr, ":", " ", 1))
	m.awaitKey(m.baton(0), "early")
	importing.await("failed over")
	m.do(replica.client, "SET later 1")
	m.awaitKey(m.baton(0), "later")
	m.must(importing.stop())
	m.wantSame("after the failover", m.contents(replica.client), m.contents(m.baton(0)))
}

func TestImportAsDatabase0TouchesNoOther(t *testing.T) {
	m := newMove(t)
	s := m.source()
	m.do(s.client, "SET cart 1")
	m.do(m.baton(1), "SET job 1")
	m.cli("import", "--as-database", "0", "--until", "now", s.url)
	m.cli("follow", "--as-database", "0", "--from", "snapshot", "--until", "now", "--redis", m.target().url)
	if m.baton(1).Exists(m.ctx, "job").Val() != 1 || len(m.status().Databases) != 1 {
		t.Errorf("other databases were touched: %+v", m.status().Databases)
	}
}

func TestImportUntilNowOutlastsASharedSnapshot(t *testing.T) {
	m := newMove(t)
	s := m.source("--repl-diskless-sync", "no", "--rdb-key-save-delay", "20000")
	m.fill(s.client, "old:", 200, 1)
	// Another replica has the source begin a snapshot, which the import will share.
	m.do(m.source().client, "REPLICAOF "+strings.Replace(s.Addr, ":", " ", 1))
	soon(t, "the snapshot", func() bool { return strings.Contains(s.client.Info(m.ctx).Val(), "rdb_bgsave_in_progress:1") })
	m.fill(s.client, "new:", 100_000, 1)
	m.cli("import", "--until", "now", s.url)
	if n := m.baton(0).DBSize(m.ctx).Val(); n != 100_200 {
		t.Errorf("it ended with %d keys", n)
	}
}

func TestImportOutlastsItsSourcesIdleTimeout(t *testing.T) {
	m := newMove(t)
	s := m.source()
	importing := m.importing(s)
	for i := range 2 {
		m.do(s.client, "CLIENT KILL TYPE normal", "RPUSH names 1", fmt.Sprint("SORT names STORE visitors", i)) // as the timeout would; the key must be copied
		m.awaitKey(m.baton(0), fmt.Sprint("visitors", i))
	}
	if m.must(importing.stop()); importing.said("link to the source is down") {
		t.Error("the replication link was given up")
	}
}

func TestTheLaterFileWins(t *testing.T) {
	m := newMove(t)
	s, files := m.source(), []string{filepath.Join(t.TempDir(), "a.rdb"), filepath.Join(t.TempDir(), "b.rdb")}
	save := func(path string) {
		m.do(s.client, "SAVE", "FLUSHALL")
		dir := succeeds(s.client.ConfigGet(m.ctx, "dir").Result())(t)["dir"]
		m.must(os.Rename(filepath.Join(dir, "dump.rdb"), path))
	}
	m.fill(s.client, "other:", 20_000, 1)
	m.fill(s.client, "price:", 20, 1)
	m.do(s.client, "SET hold old")
	save(files[0])
	m.fill(s.client, "price:", 20, 2)
	m.do(s.client, "SET hold new PX 1000")
	due := time.Now().Add(time.Second)
	save(files[1])
	time.Sleep(time.Until(due))

	if m.cli("import", files[0], files[1]); m.baton(0).Exists(m.ctx, "hold").Val() != 0 {
		t.Error("a key that has expired in the later file has its earlier value")
	}
	m.says("the two agree", "import", "--verify", files[0], files[1])
	m.fill(m.baton(0), "price:", 20, 1)
	m.refuses("differ in 20 keys", "import", "--verify", files[0], files[1])
}

// A lane that is left with a batch on its way could land it after the next load has deleted its keys.
func TestAnAbandonedLoadLeavesNothingBehind(t *testing.T) {
	m := newMove(t)
	s := m.source("--rdbcompression", "no", "--rdb-key-save-delay", "10000")
	m.fill(s.client, "{deleted}", 3000, 8000)
	sent := func() (bytes int) {
		_, _ = fmt.Sscan(s.client.InfoMap(m.ctx).Item("Stats", "total_net_repl_output_bytes"), &bytes)
		return bytes
	}
	importing := m.start("import", "--mirror", s.url)
	soon(t, "the first keys", func() bool { return m.baton(0).DBSize(m.ctx).Val() > 0 })
	before := sent()
	soon(t, "a pause between batches", func() bool { return sent() > before+200_000 })
	for _, n := range m.Nodes() {
		n.Freeze()
	}
	before = sent()
	soon(t, "another batch", func() bool { return sent() > before+650_000 })
	m.do(s.client, "CONFIG SET rdb-key-save-delay 0", "CLIENT KILL TYPE replica", "FLUSHALL", "SET kept 1")
	time.Sleep(time.Second)
	if strings.Contains(s.client.Info(m.ctx).Val(), "sync_full:2") {
		t.Error("a second load began while writes of the first were unanswered")
	}
	for _, n := range m.Nodes() {
		n.Thaw()
	}
	importing.await("msg=following")
	m.must(importing.stop())
	m.wantSame("after the second load", m.contents(s.client), m.contents(m.baton(0)))
}

func TestImportFailsIfARecoveryGaveUpKeys(t *testing.T) {
	m := newMoveWith(t, frail)
	s := m.source()
	m.fill(s.client, "cart:", 100, 1)
	importing := m.importing(s)
	m.giveUpPartition0()
	importing.signal(syscall.SIGINT)
	importing.fails("restored or recovered")
}

func TestImportRefusesAddressesOfTwoClusters(t *testing.T) {
	m := newMove(t)
	other := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 2})
	m.refuses("different clusters", "import", "--until", "now", m.source().url, "--addr", m.Addrs()[0]+","+other.Addrs()[0])
}

func TestImportRemembersASecondPrimaryThatFallsSilent(t *testing.T) {
	m := newMove(t)
	s := m.source()
	rival := m.replicaOf(s)
	importing := m.importing(s)
	m.awaitKey(rival.client, "streamed")
	m.do(rival.client, "REPLICAOF NO ONE", "SET order 1")
	importing.await("both primaries")
	rival.Freeze()
	importing.signal(syscall.SIGINT)
	soon(t, "a survey without the second", func() bool { return importing.said("has taken writes beside") || len(importing.exited) > 0 })
	rival.Thaw()
	m.do(s.client, "REPLICAOF "+strings.Replace(rival.Addr, ":", " ", 1))
	m.must(importing.wait())
	m.wantSame("after the failover", m.contents(rival.client), m.contents(m.baton(0)))
}
