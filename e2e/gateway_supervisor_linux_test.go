package e2e_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
)

func supervisedAlone(t *testing.T) *testcluster.Gateway {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	return succeeds(c.StartGateway(t.Context(), testcluster.HandoverFlag, "--supervise", "--timeout=30s"))(t)
}

// handOver returns once the old gateway has retired.
func handOver(t *testing.T, g *testcluster.Gateway) {
	handovers, starts := timesLogged(t, g, serve.GatewayRetired), timesLogged(t, g, serve.GatewayListening)
	noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
	awaitLog(t, g, serve.GatewayRetired, handovers+1)
	awaitLog(t, g, serve.GatewayListening, starts+1)
}

func TestASupervisorOutlastsEarlyCrashesThatAreNotInARow(t *testing.T) {
	g := supervisedAlone(t)
	for range 3 {
		old := settled(t, g, newCrew(t))
		handOver(t, g)
		crashAtOnce(t, g, nextGateway(t, g, old))
	}
}

func TestTheGatewayAfterACrashHasTheSettingsThatWereLastAccepted(t *testing.T) {
	c, ctx, dir := newSecuredCluster(t), t.Context(), t.TempDir()
	write := func(name, text string) string {
		noError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	copyOf := func(path string) string { return write(filepath.Base(path), string(succeeds(os.ReadFile(path))(t))) }
	files := []string{
		write("config.yaml", "user-timeout: celery=50s\nusers-file: users\n"), write("users", "data data hush-data\ncelery data hush-celery\n"),
		copyOf(c.authority.CertFile), copyOf(c.authority.KeyFile), copyOf(c.authority.CAFile),
	}
	g := succeeds(c.StartGateway(ctx, testcluster.HandoverFlag, "--supervise", "--timeout=30s", "--allow-plaintext",
		"--config", files[0], "--tls-cert", files[2], "--tls-key", files[3], "--tls-ca", files[4]))(t)
	data := redis.Options{Addr: g.Addr, Username: "data", Password: "hush-data"}
	kept, secure := steadfast(t, data), data
	secure.TLSConfig = c.tls
	noError(t, kept.Incr(ctx, "n").Err())

	write("users", "data data hush-data\n")
	noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
	awaitLog(t, g, "reloaded", 1)
	for _, path := range files {
		write(filepath.Base(path), "half-written")
	}
	noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
	awaitLog(t, g, "cannot reload", 1)
	for range 2 {
		crashAs(t, g, data, func() {})
		noError(t, kept.Incr(ctx, "n").Err())
		noError(t, steadfast(t, secure).Incr(ctx, "n").Err())
		if steadfast(t, redis.Options{Addr: g.Addr, Username: "celery", Password: "hush-celery"}).Ping(ctx).Err() == nil {
			t.Error("it does not have the users of the last good reload")
		}
	}
}

func TestAHangupOutlivesTheCrashOfTheGatewayThatItWasFor(t *testing.T) {
	g := supervisedAlone(t)
	pid := settled(t, g, newCrew(t))
	noError(t, syscall.Kill(pid, syscall.SIGSTOP))
	noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
	time.Sleep(100 * time.Millisecond) // for the supervisor to pass it on
	crashAtOnce(t, g, pid)
	awaitLog(t, g, "reloaded", 1)
}

// A watch holds the connection at the old gateway.
func TestAScriptOutlivesTheRetiredGatewayThatLoadedIt(t *testing.T) {
	for _, end := range []string{"exit", "crash"} {
		t.Run(end, func(t *testing.T) {
			g, ctx := supervisedAlone(t), t.Context()
			old, late := servingPid(t, g), steadfast(t, redis.Options{Addr: g.Addr})
			flushed := succeeds(late.ScriptLoad(ctx, "return 'flushed'").Result())(t)
			noError(t, late.Do(ctx, "WATCH", "seat").Err())
			handOver(t, g)
			app := steadfast(t, redis.Options{Addr: g.Addr})
			noError(t, app.ScriptFlush(ctx).Err())
			loaded := succeeds(late.ScriptLoad(ctx, "return 'loaded'").Result())(t)
			if end == "crash" {
				noError(t, syscall.Kill(old, syscall.SIGKILL))
			}
			noError(t, late.Close())
			soon(t, "the old gateway to end", func() bool { return len(gatewaysOf(t, g)) == 1 })
			soon(t, "the script", func() bool { return app.EvalSha(ctx, loaded, nil).Err() == nil })
			if app.EvalSha(ctx, flushed, nil).Err() == nil {
				t.Error("a flushed script is back")
			}
		})
	}
}
