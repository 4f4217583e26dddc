package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAGatewayCarriesUsersOverTLSReloadsThemAndDrains(t *testing.T) {
	c, ctx := newSecuredCluster(t), t.Context()
	users := filepath.Join(t.TempDir(), "users")
	// The gateway believes that streams may use data. The nodes know better.
	noError(t, os.WriteFile(users, []byte("data data hush-data\nstreams all hush-streams\n"), 0o600))
	g := succeeds(c.StartGateway(ctx, append(tlsFlagsOf(c.authority), "--users-file", users, "--timeout", "30s")...))(t)
	as := func(user, password string) *redis.Client {
		app := redis.NewClient(&redis.Options{Addr: g.Addr, Username: user, Password: password, TLSConfig: c.tls, MaxRetries: -1, ReadTimeout: time.Minute})
		t.Cleanup(func() { _ = app.Close() })
		return app
	}
	refuses := func(app *redis.Client, code string) bool {
		err := app.Incr(ctx, "n").Err()
		return err != nil && strings.HasPrefix(err.Error(), code)
	}
	noError(t, as("data", "hush-data").MSet(ctx, "a", 1, "b", 2).Err())
	if !refuses(as("", ""), "NOAUTH") || !refuses(as("data", "hush-wrong"), "WRONGPASS") || !refuses(as("streams", "hush-streams"), "NOPERM") {
		t.Error("a client wrote without the right to")
	}
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{g.ClusterAddr}, Password: "hush-default", TLSConfig: c.tls})
	defer cluster.Close()
	noError(t, cluster.Get(ctx, "b").Err())

	for _, probe := range []struct {
		path, password, want string
		status               int
	}{
		{"/healthz", "", "ok", http.StatusOK},
		{"/readyz", "", "ok", http.StatusOK},
		{"/metrics", "", "", http.StatusUnauthorized},
		{"/metrics", "hush-default", "baton_gateway_unknown_outcomes_total 0", http.StatusOK},
		{"/api/overview", "hush-default", "", http.StatusNotFound},
	} {
		request := succeeds(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+g.HTTPAddr+probe.path, nil))(t)
		request.SetBasicAuth("", probe.password)
		response := succeeds((&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(request))(t)
		body := string(succeeds(io.ReadAll(response.Body))(t))
		if response.Body.Close(); response.StatusCode != probe.status || !strings.Contains(body, probe.want) {
			t.Errorf("%s gave %d: %.200s", probe.path, response.StatusCode, body)
		}
	}

	noError(t, os.WriteFile(users, []byte("streams streams hush-streams\n"), 0o600))
	noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
	for deadline := time.Now().Add(time.Minute); !refuses(as("data", "hush-data"), "WRONGPASS"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a user who was removed can still log in")
		}
	}
	noError(t, g.Terminate())
	if log := succeeds(g.Log())(t); strings.Contains(log, secretMark) || !strings.Contains(log, "draining") {
		t.Errorf("the log has a secret, or tells of no drain:\n%s", log)
	}
}

func TestAGatewayRefusesUnsafeOrUselessSettings(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true})
	for want, flags := range map[string][]string{
		"so the gateway needs a client password": {"--listen", "0.0.0.0:1"},
		"other machines can reach 0.0.0.0:2":     {"--http-listen", "0.0.0.0:2"},
		"other machines can reach 0.0.0.0:3":     {"--cluster-listen", "0.0.0.0:3", "--cluster-advertise", "127.0.0.1:3"},
		"set --cluster-advertise":                {"--cluster-listen", ":4"},
		"--timeout must be from":                 {"--timeout", "1h"},
		"needs both --tls-cert and --tls-key":    {"--tls-cert", "cert.pem"},
		"address already in use":                 {"--listen", c.Node(0).Addr},
	} {
		if _, err := c.StartGateway(t.Context(), flags...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", flags, err, want)
		}
	}
}

// Records cut the commands anywhere.
func TestPipelinesOverTLSTakeAGatewaysShortWay(t *testing.T) {
	const pairs = 4000
	c, ctx := newSecuredCluster(t), t.Context()
	g := succeeds(c.StartGateway(ctx, append(tlsFlagsOf(c.authority), "--timeout", "30s")...))(t)
	conn := dialRaw(t, g.Addr, c.tls)
	conn.expect(t, "AUTH hush-default", "+OK")
	conn.expect(t, "DEL seat:0", ":0")

	random := rand.New(rand.NewPCG(1, 0))
	var requests, want []byte
	for i := range pairs {
		key, value := fmt.Sprint("seat:", random.IntN(100)), fmt.Sprint(i, strings.Repeat("v", random.IntN(1<<random.IntN(12))))
		requests = fmt.Appendf(requests, "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n*2\r\n$3\r\nGET\r\n$%[1]d\r\n%s\r\n", len(key), key, len(value), value)
		want = fmt.Appendf(want, "+OK\r\n$%d\r\n%s\r\n", len(value), value)
	}
	for len(requests) > 0 {
		requests = requests[succeeds(conn.Write(requests[:min(len(requests), 1+random.IntN(32<<10))]))(t):]
	}
	got := make([]byte, len(want))
	if succeeds(io.ReadFull(conn.replies, got))(t); !bytes.Equal(got, want) {
		t.Error("the replies are wrong")
	}

	request := succeeds(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+g.HTTPAddr+"/metrics", nil))(t)
	request.SetBasicAuth("", "hush-default")
	soon(t, "most calls to be counted as short", func() bool {
		response := succeeds((&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(request))(t)
		defer response.Body.Close()
		_, after, _ := strings.Cut(string(succeeds(io.ReadAll(response.Body))(t)), "\nbaton_gateway_short_way_calls_total ")
		var short int
		succeeds(fmt.Sscan(after, &short))(t)
		return short > pairs
	})
}
