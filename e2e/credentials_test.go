package e2e_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
)

// settingsFolder holds the files that an operator edits.
type settingsFolder struct {
	t   *testing.T
	dir string
}

func (f settingsFolder) write(name string, lines ...string) (path string) {
	path = filepath.Join(f.dir, name)
	noError(f.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return path
}

func textOf(t *testing.T, path string) string { return string(succeeds(os.ReadFile(path))(t)) }

// reload sends SIGHUP to each node in turn, and waits until it has logged want once more.
func reload(t *testing.T, want string, nodes ...*testcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		count := func() int { return strings.Count(succeeds(n.Log())(t), want) }
		before := count()
		noError(t, syscall.Kill(n.Pid(), syscall.SIGHUP))
		soon(t, fmt.Sprintf("%s to log %q", n.Name, want), func() bool { return count() > before })
	}
}

// countUnderLoad increments counters, over connections that log in again all the time, and fails at any error.
func countUnderLoad(t *testing.T, c *testcluster.Cluster, trust *tls.Config, password *atomic.Value) (carryOn, stop func()) {
	app := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: c.Addrs(), TLSConfig: trust, ConnMaxLifetime: 50 * time.Millisecond, ReadTimeout: 20 * time.Second,
		CredentialsProvider: func() (string, string) { return "shop", password.Load().(string) },
	})
	var workers sync.WaitGroup
	var done atomic.Bool
	var counts [8]atomic.Int64
	for i := range counts {
		workers.Go(func() {
			for !done.Load() {
				if n, err := app.Incr(t.Context(), fmt.Sprint("counter", i)).Result(); err != nil || n != counts[i].Add(1) {
					t.Errorf("counter %d went from %d to %d: %v", i, counts[i].Load()-1, n, err)
					done.Store(true)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() { done.Store(true); workers.Wait(); _ = app.Close() })
	return func() {
		for i := range counts {
			target := counts[i].Load() + 20
			soon(t, "the load to go on", func() bool { return done.Load() || counts[i].Load() >= target })
		}
	}, stop
}

func TestPasswordSecretAndAuthorityRotateUnderLoad(t *testing.T) {
	const oldSecret, newSecret, ops = "hush-the-old-secret", "hush-the-new-secret", "ops all hush-ops"
	ctx, f, oldCA, newCA := t.Context(), settingsFolder{t, t.TempDir()}, authtest.New(t), authtest.New(t)
	trust := succeeds(auth.ClientTLS(f.write("both.pem", textOf(t, oldCA.CAFile), textOf(t, newCA.CAFile))))(t)
	configure := func(a *authtest.Authority) string {
		return f.write("baton.yaml", "users-file: users", "secret-file: secret", "tls-ca: ca.pem", "tls-cert: "+a.CertFile, "tls-key: "+a.KeyFile)
	}
	f.write("users", ops, "shop data hush-old")
	f.write("secret", oldSecret)
	f.write("ca.pem", textOf(t, oldCA.CAFile))
	c := testcluster.New(t, testcluster.Options{
		Nodes: 3, Partitions: 8, Flags: []string{"--config", configure(oldCA)}, Login: client.Options{User: "ops", Password: "hush-ops", TLS: trust},
	})
	var password atomic.Value
	password.Store("hush-old")
	carryOn, stop := countUnderLoad(t, c, trust, &password)
	defer stop()
	each := func() {
		for _, n := range c.Nodes() {
			reload(t, "msg=reloaded", n)
			carryOn()
		}
	}
	early := dialRaw(t, c.Node(0).Addr, trust)
	early.expect(t, "AUTH shop hush-old", "+OK")

	f.write("users", ops, "shop data hush-old", "shop data hush-new")
	f.write("secret", oldSecret, newSecret)
	f.write("ca.pem", textOf(t, oldCA.CAFile), textOf(t, newCA.CAFile))
	each()
	password.Store("hush-new")
	configure(newCA)
	each()

	// A node that knows only the new ones joins while the others know both. Every link to it is a new handshake.
	f.write("users", ops, "shop data hush-new")
	f.write("secret", newSecret)
	f.write("ca.pem", textOf(t, newCA.CAFile))
	succeeds(c.AddNode(ctx))(t)
	noError(t, c.WaitSettled(ctx))
	each()
	succeeds(c.AddNode(ctx))(t)
	noError(t, c.WaitSettled(ctx))
	carryOn()
	soon(t, "the old password's connection to close", func() bool { return early.ask("PING") == "closed" })
	stop()

	for _, n := range c.Nodes() {
		dialRaw(t, n.Addr, trust).expect(t, "AUTH shop hush-old", "-WRONGPASS")
	}
	join := []string{"--join", c.Node(0).Addr, "--users-file", filepath.Join(f.dir, "users")}
	serveUntil(t, "wrong cluster secret", []string{"BATON_SECRET=" + oldSecret}, slices.Concat(join, tlsFlagsOf(newCA))...)
	serveUntil(t, "tls: ", []string{"BATON_SECRET=" + newSecret}, slices.Concat(join, tlsFlagsOf(oldCA), []string{"--tls-ca", newCA.CAFile})...)
	if logs := c.Logs(10_000); strings.Contains(logs, secretMark) {
		t.Error("a log shows a secret")
	}
}

func TestAReloadAppliesAllOrNothing(t *testing.T) {
	const secret, ops = "hush-cluster-secret", "ops all hush-ops"
	f, named := settingsFolder{t, t.TempDir()}, []string{"users-file: users", "secret-file: secret"}
	f.write("users", ops, "shop data hush-old", "indexer data,streams hush-i", "intern data hush-i")
	f.write("secret", secret)
	c := testcluster.New(t, testcluster.Options{
		Nodes: 1, Partitions: 1, Flags: []string{"--config", f.write("baton.yaml", named...)}, Login: client.Options{User: "ops", Password: "hush-ops"},
	})
	n, open := c.Node(0), map[string]rawConn{}
	for _, login := range []string{"shop hush-old", "indexer hush-i", "intern hush-i"} {
		open[login] = dialRaw(t, n.Addr, nil)
		open[login].expect(t, "AUTH "+login, "+OK")
	}
	ca := authtest.New(t)
	for why, spoil := range map[string]func(){
		"line 3: want three words": func() { f.write("users", ops, "shop data hush-new", "half") },
		"at least 16 bytes":        func() { f.write("secret", secret, "short") },
		"share no secret":          func() { f.write("secret", "hush-a-mistyped-secret") },
		"unknown setting":          func() { f.write("baton.yaml", append(named, "wrokers: 2")...) },
		"passwords on or off":      func() { f.write("baton.yaml", named[1]) },
		"TLS on or off": func() {
			f.write("baton.yaml", append(named, "tls-cert: "+ca.CertFile, "tls-key: "+ca.KeyFile, "tls-ca: "+ca.CAFile)...)
		},
	} {
		f.write("users", ops, "shop data hush-new", "indexer data hush-i")
		spoil()
		reload(t, why, n)
		dialRaw(t, n.Addr, nil).expect(t, "AUTH shop hush-new", "-WRONGPASS")
		dialRaw(t, n.Addr, nil).expect(t, "AUTH shop hush-old", "+OK")
		open["intern hush-i"].expect(t, "PING", "+PONG")
		f.write("secret", secret)
		f.write("baton.yaml", named...)
	}

	f.write("users", ops, "shop data hush-new", "indexer data hush-i")
	f.write("baton.yaml", append(named, "workers: 2")...)
	reload(t, `only at the next start" node=n0 settings=[workers]`, n)
	dialRaw(t, n.Addr, nil).expect(t, "AUTH shop hush-new", "+OK")
	dialRaw(t, n.Addr, nil).expect(t, "AUTH shop hush-old", "-WRONGPASS")
	for _, login := range []string{"shop hush-old", "indexer hush-i", "intern hush-i"} {
		soon(t, "the connection of "+login+" to close", func() bool { return open[login].ask("PING") == "closed" })
	}
}

func TestNoNodeWithoutThePasswordGetsTheData(t *testing.T) {
	for name, secret := range map[string][]string{"without a secret": nil, "with one": {"BATON_SECRET=hush-cluster-secret"}} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{
				Nodes: 2, Partitions: 1, Env: append(secret, "BATON_PASSWORD=hush-default"), Login: client.Options{Password: "hush-default"},
			})
			serveUntil(t, "wrong cluster secret", secret, "--join", c.Node(0).Addr)
			if s := succeeds(c.Status(t.Context()))(t); len(s.Nodes) != 2 {
				t.Errorf("a node without the password has joined: %+v", s.Nodes)
			}
			n := c.Node(1)
			n.Kill()
			for _, lost := range []string{"settings.json", "password"} {
				noError(t, os.Remove(filepath.Join(n.Dir, lost)))
				serveUntil(t, "this folder's data had a password", secret, "--dir", n.Dir, "--name", n.Name)
			}
		})
	}
}

func TestTimeHasMicroseconds(t *testing.T) {
	ctx, app := t.Context(), appOf(t, testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}))
	const window = `local t = redis.call('TIME') local now = t[1] * 1e6 + t[2]
		if redis.call('ZCARD', KEYS[1]) >= 100 then return 0 end
		return redis.call('ZADD', KEYS[1], now, now) >= 0`
	admitted, fractions := 0, map[int]bool{}
	for _, reply := range succeeds(app.Pipelined(ctx, func(p redis.Pipeliner) error {
		for range 2000 {
			p.Eval(ctx, window, []string{"window"})
		}
		return nil
	}))(t) {
		admitted += succeeds(reply.(*redis.Cmd).Int())(t)
	}
	for range 50 {
		fractions[succeeds(app.Time(ctx).Result())(t).Nanosecond()%1e6] = true
	}
	if admitted != 100 || len(fractions) < 10 {
		t.Errorf("a limit of 100 admitted %d, and 50 readings had %d different fractions of a millisecond", admitted, len(fractions))
	}
}

func TestLimitsChangeWithoutARestart(t *testing.T) {
	ctx, f := t.Context(), settingsFolder{t, t.TempDir()}
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--config", f.write("baton.yaml", "memory-limit: 4MiB")}})
	n, app := c.Node(0), appOf(t, c)
	grow := func() error { return app.Append(ctx, "k", "v").Err() }
	noError(t, app.Set(ctx, "big", strings.Repeat("v", 8<<20), 0).Err())
	soon(t, "the memory limit", func() bool { return grow() != nil })
	saying(t, grow(), "OOM")
	noError(t, app.Eval(ctx, "redis.call('del', '{k}hold') return redis.call('incr', KEYS[1])", []string{"{k}free"}).Err())

	f.write("baton.yaml", "memory-limit: 1GiB", "max-connections: 1")
	reload(t, "msg=reloaded", n)
	soon(t, "the higher memory limit", func() bool { return grow() == nil })
	if got := dialRaw(t, n.Addr, nil).ask("PING"); got == "+PONG" {
		t.Error("a client got in past max-connections")
	}
	f.write("baton.yaml", "idle-timeout: 100ms")
	reload(t, "msg=reloaded", n)
	if _, err := dialRaw(t, n.Addr, nil).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a silent client got %v", err)
	}
}
