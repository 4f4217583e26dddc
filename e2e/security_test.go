package e2e_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/testcluster"
)

// Every secret of these tests starts with secretMark, so that a leak of any is easy to find.
const secretMark = "hush-"

type securedCluster struct {
	*testcluster.Cluster
	authority *authtest.Authority
	tls       *tls.Config
}

func tlsFlagsOf(a *authtest.Authority) []string {
	return []string{"--tls-cert", a.CertFile, "--tls-key", a.KeyFile, "--tls-ca", a.CAFile}
}

// newSecuredCluster has a user for each right, named after it.
func newSecuredCluster(t *testing.T) *securedCluster {
	c := &securedCluster{authority: authtest.New(t)}
	c.tls = succeeds(auth.ClientTLS(c.authority.CAFile))(t)
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("data data hush-data\nstreams streams hush-streams\nadmin admin hush-admin\n"), 0o600))
	c.Cluster = testcluster.New(t, testcluster.Options{
		Nodes: 3, Partitions: 4, Flags: append(tlsFlagsOf(c.authority), "--users-file", users, "--log-level", "debug"),
		Env:   []string{"BATON_SECRET=hush-cluster-secret", "BATON_PASSWORD=hush-default", "BATON_TLS_CA=" + c.authority.CAFile},
		Login: client.Options{Password: "hush-default", TLS: c.tls},
	})
	return c
}

func (c *securedCluster) as(t *testing.T, user, password string) *redis.ClusterClient {
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), Username: user, Password: password, TLSConfig: c.tls})
	t.Cleanup(func() { _ = app.Close() })
	return app
}

func (c *securedCluster) get(t *testing.T, path, user, password string) (status int, body string) {
	request := succeeds(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.Node(0).HTTPAddr+path, nil))(t)
	if user != "" {
		request.SetBasicAuth(user, password)
	}
	response := succeeds((&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(request))(t)
	defer response.Body.Close()
	return response.StatusCode, string(succeeds(io.ReadAll(response.Body))(t))
}

// rawConn is a client connection without a client's manners.
type rawConn struct {
	net.Conn
	replies *bufio.Reader
}

func dialRaw(t *testing.T, addr string, config *tls.Config) rawConn {
	conn := succeeds(net.Dial("tcp", addr))(t)
	if config != nil {
		config = config.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	t.Cleanup(func() { _ = conn.Close() })
	noError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	return rawConn{conn, bufio.NewReader(conn)}
}

// ask returns the first line of the reply, or "closed".
func (w rawConn) ask(request string) string {
	_ = w.SetDeadline(time.Now().Add(30 * time.Second)) // if it is closed, the read says so
	_, _ = io.WriteString(w, request+"\r\n")            // a refusal may come before all is sent
	line, err := w.replies.ReadString('\n')
	if os.IsTimeout(err) {
		return "no answer"
	} else if err != nil {
		return "closed"
	}
	return strings.TrimSpace(line)
}

func (w rawConn) expect(t *testing.T, request, prefix string) {
	t.Helper()
	if got := w.ask(request); !strings.HasPrefix(got, prefix) {
		t.Errorf("%.60q was answered %.200q, want %q", request, got, prefix)
	}
}

func assertPrivate(t *testing.T, dir string) {
	noError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is %s", path, info.Mode())
		}
		return err
	}))
}

// serveUntil runs a node of its own, until it logs want or exits. It returns the log.
func serveUntil(t *testing.T, want string, env []string, flags ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, succeeds(testcluster.Build(false, ""))(t), append([]string{
		"serve", "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", testcluster.FreePort(t, 1)),
	}, flags...)...)
	cmd.Env = append(local.CleanEnv(), env...)
	lines, log := bufio.NewScanner(succeeds(cmd.StderrPipe())(t)), ""
	noError(t, cmd.Start())
	for !strings.Contains(log, want) && lines.Scan() {
		log += lines.Text() + "\n"
	}
	cancel()
	if _ = cmd.Wait(); !strings.Contains(log, want) {
		t.Errorf("want %q in the log:\n%s", want, log)
	}
	return log
}

func TestSecuredCluster(t *testing.T) {
	c := newSecuredCluster(t)
	for _, part := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"client port", c.testClientPort}, {"rights", c.testRights}, {"peer port", c.testPeerPort}, {"HTTP port", c.testHTTPPort},
		{"guessing", c.testGuessing}, {"renewal", c.testRenewal}, {"secrecy", c.testSecrecy},
	} {
		t.Run(part.name, part.run)
	}
}

func (c *securedCluster) testClientPort(t *testing.T) {
	addr := c.Node(0).Addr
	w := dialRaw(t, addr, c.tls)
	for _, request := range []string{"PING", "GET k", "CLUSTER SLOTS", "INFO", "CHANGES.INFO", "BATON ADMIN {}", "BATON BACKUP 0 START", "HELLO 3", "MULTI"} {
		w.expect(t, request, "-NOAUTH")
	}
	for _, request := range []string{"AUTH hush-wrong", `AUTH ""`, "AUTH data hush-admin", "AUTH nobody hush-data", "HELLO 3 AUTH admin hush-data"} {
		w.expect(t, request, "-WRONGPASS")
		w.expect(t, "PING", "-NOAUTH")
	}
	w.expect(t, "AUTH data hush-data", "+OK")
	w.expect(t, "PING", "+PONG")
	w.expect(t, "RESET", "+RESET")
	w.expect(t, "PING", "-NOAUTH")
	dialRaw(t, addr, nil).expect(t, "AUTH data hush-data", "closed")
	dialRaw(t, addr, succeeds(auth.ClientTLS(authtest.New(t).CAFile))(t)).expect(t, "AUTH data hush-data", "closed")
}

func (c *securedCluster) testRights(t *testing.T) {
	for right, commands := range map[string][][]any{
		"data":    {{"SET", "k", "v"}, {"GET", "k"}, {"EVAL", "return redis.call('get', KEYS[1])", 1, "k"}, {"KEYS", "*"}},
		"streams": {{"CHANGES.INFO"}, {"CHANGES.OPEN", 0, "START"}, {"CHANGES.CLAIM", 0, "name"}},
		"admin":   {{"BATON", "ADMIN", `{"op":"rebalance"}`}, {"BATON", "BACKUP", 0, "START", blockfile.Version}},
	} {
		for _, user := range []string{"data", "streams", "admin"} {
			app := c.as(t, user, secretMark+user)
			for _, command := range commands {
				if err := app.Do(t.Context(), command...).Err(); user != right {
					saying(t, err, "NOPERM")
				} else if err != nil {
					t.Errorf("%s cannot %v: %v", user, command, err)
				}
			}
		}
	}
	// Each tool needs one right only.
	for user, args := range map[string][]string{"streams": {"follow", "--until", "now"}, "admin": {"backup", t.TempDir()}} {
		cmd := c.Command(t.Context(), append(args, "--user", user)...)
		cmd.Env = append(cmd.Env, "BATON_PASSWORD="+secretMark+user)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s cannot %v: %s", user, args, out)
		}
	}
}

func (c *securedCluster) testPeerPort(t *testing.T) {
	join, secret, stranger := []string{"--join", c.Node(0).Addr}, []string{"BATON_SECRET=hush-cluster-secret"}, authtest.New(t)
	ours := slices.Concat(join, tlsFlagsOf(c.authority))
	serveUntil(t, "wrong cluster secret", []string{"BATON_SECRET=hush-another-secret"}, ours...)
	serveUntil(t, "wrong cluster secret", nil, ours...)
	serveUntil(t, "cannot join yet", secret, join...)
	serveUntil(t, "tls: ", secret, slices.Concat(join, tlsFlagsOf(stranger), []string{"--tls-ca", c.authority.CAFile})...)
	_, err := dialRaw(t, c.Node(0).PeerAddr, c.tls).Read(make([]byte, 1))
	saying(t, err, "certificate required")
	if s := succeeds(c.Status(t.Context()))(t); len(s.Nodes) != 3 {
		t.Errorf("a stranger has joined: %+v", s.Nodes)
	}
	succeeds(c.AddNode(t.Context()))(t)
	noError(t, c.WaitSettled(t.Context()))
}

func (c *securedCluster) testHTTPPort(t *testing.T) {
	for path, want := range map[string][4]int{
		"/healthz": {200, 200, 200, 200}, "/readyz": {200, 200, 200, 200}, "/debug/pprof/heap": {401, 401, 403, 200},
		"/": {401, 401, 200, 200}, "/metrics": {401, 401, 200, 200}, "/api/overview": {401, 401, 200, 200}, "/api/log/0": {401, 401, 200, 200},
	} {
		for i, login := range [][2]string{{}, {"admin", "hush-data"}, {"data", "hush-data"}, {"admin", "hush-admin"}} {
			if got, _ := c.get(t, path, login[0], login[1]); got != want[i] {
				t.Errorf("%s as %v: %d, want %d", path, login, got, want[i])
			}
		}
	}
	dialRaw(t, c.Node(0).HTTPAddr, nil).expect(t, "GET /healthz HTTP/1.0\r\n", "HTTP/1.0 400")
}

func (c *securedCluster) testGuessing(t *testing.T) {
	for port, slowed := range map[string]func(password string) bool{
		"client": func(password string) bool {
			return strings.Contains(dialRaw(t, c.Node(0).Addr, c.tls).ask("AUTH streams "+password), "too many wrong passwords")
		},
		"HTTP": func(password string) bool {
			status, _ := c.get(t, "/metrics", "streams", password)
			return status == http.StatusTooManyRequests
		},
	} {
		began, judged := time.Now(), 0
		for i := range 100 {
			if !slowed(fmt.Sprint(secretMark, i)) {
				judged++
			}
		}
		if most := auth.FreeGuesses + int(time.Since(began)/auth.GuessInterval); judged < auth.FreeGuesses || judged > most {
			t.Errorf("the %s port judged %d guesses, want up to %d", port, judged, most)
		}
	}
	dialRaw(t, c.Node(0).Addr, c.tls).expect(t, "AUTH data hush-data", "+OK")
}

func (c *securedCluster) testRenewal(t *testing.T) {
	open := dialRaw(t, c.Node(0).Addr, c.tls)
	open.expect(t, "AUTH data hush-data", "+OK")
	c.authority.Issue("renewed")
	for _, addr := range []string{c.Node(0).Addr, c.Node(0).PeerAddr, c.Node(0).HTTPAddr} {
		soon(t, "the new certificate at "+addr, func() bool {
			conn := succeeds(tls.Dial("tcp", addr, c.tls))(t)
			defer conn.Close()
			return conn.ConnectionState().PeerCertificates[0].Subject.CommonName == "renewed"
		})
	}
	open.expect(t, "PING", "+PONG")
	noError(t, c.Node(1).Restart(t.Context()))
	noError(t, c.WaitHealthy(t.Context()))
}

func (c *securedCluster) testSecrecy(t *testing.T) {
	shown := map[string]string{"status": succeeds(c.RunCLI(t.Context(), "status", "--json"))(t)}
	for _, path := range []string{"/metrics", "/api/overview"} {
		_, shown[path] = c.get(t, path, "admin", "hush-admin")
	}
	for _, command := range [][]any{{"INFO"}, {"CLIENT", "LIST"}, {"CONFIG", "GET", "*"}} {
		shown[fmt.Sprint(command)] = fmt.Sprint(succeeds(c.as(t, "", "hush-default").Do(t.Context(), command...).Result())(t))
	}
	for _, n := range c.Nodes() {
		shown[n.Name+"'s log"] = succeeds(n.Log())(t)
		shown[n.Name+"'s arguments"] = string(succeeds(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.Pid())))(t))
		shown[n.Name+"'s settings"] = string(succeeds(os.ReadFile(filepath.Join(n.Dir, "settings.json")))(t))
		assertPrivate(t, n.Dir)
	}
	for where, text := range shown {
		if _, leak, found := strings.Cut(text, secretMark); found || text == "" {
			t.Errorf("%s is empty or shows a secret: %.20s", where, leak)
		}
	}
}

func TestANodeRefusesToStartUnsafely(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	serveUntil(t, "another node is running in this folder", nil, "--dir", c.Node(0).Dir, "--name", "n0")
	for _, port := range []string{"", "peer-", "http-"} {
		exposed := []string{"--" + port + "listen", fmt.Sprint("0.0.0.0:", testcluster.FreePort(t, 1)), "--advertise", "127.0.0.1:1"}
		serveUntil(t, "needs a client password", []string{"BATON_SECRET=hush-cluster-secret"}, exposed...)
		serveUntil(t, "needs a cluster secret", []string{"BATON_PASSWORD=hush-default"}, exposed...)
	}
	noError(t, c.WaitHealthy(t.Context()))
}

func TestAPeerFromAnotherClusterIsRefused(t *testing.T) {
	ctx, secret := t.Context(), []string{"BATON_SECRET=hush-cluster-secret"}
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4, Env: secret})
	gone := c.Node(2)
	gone.Kill()
	// A node of another cluster, with the same secret and name, takes the address over.
	other := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4, Env: secret, Prepare: func(n *testcluster.Node) {
		n.Name, n.Addr, n.PeerAddr, n.HTTPAddr = gone.Name, gone.Addr, gone.PeerAddr, gone.HTTPAddr
	}})
	soon(t, "the refusal to be logged", func() bool { return strings.Contains(c.Logs(1000), "this node is in another cluster") })
	s := succeeds(c.Client().At(c.Node(0).Addr).Status(ctx))(t)
	if slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Name == gone.Name && n.Up }) {
		t.Errorf("the stranger counts as %s", gone.Name)
	}
	if theirs := succeeds(other.Status(ctx))(t); theirs.Cluster == s.Cluster || len(theirs.Nodes) != 1 || !theirs.Healthy {
		t.Errorf("the other cluster was disturbed: %+v", theirs)
	}
}

func residentMiB(t *testing.T, n *testcluster.Node) (now, most int64) {
	now, most, err := n.Resident()
	noError(t, err)
	return now >> 20, most >> 20
}

func TestAConnectionCostsLittleUntilItAuthenticates(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{
		Nodes: 1, Partitions: 1, Env: []string{"BATON_PASSWORD=hush-default"}, Login: client.Options{Password: "hush-default"},
	})
	n, began := c.Node(0), time.Now()
	before, _ := residentMiB(t, n)
	restless := dialRaw(t, n.Addr, nil)
	dialRaw(t, n.Addr, nil).expect(t, "*11", "-ERR Protocol error")
	dialRaw(t, n.Addr, nil).expect(t, "*2\r\n$4\r\nAUTH\r\n$16385", "-ERR Protocol error")
	chatty := dialRaw(t, n.Addr, nil)
	chatty.expect(t, strings.Repeat("\r\n", 17<<10)+"AUTH hush-default", "-NOAUTH")

	var waiting []rawConn
	for range 500 {
		waiting = append(waiting, dialRaw(t, n.Addr, nil))
		waiting[len(waiting)-1].expect(t, "PING\r\n*2\r\n$4\r\nAUTH\r\n$16384\r\n"+strings.Repeat("x", 16000), "-NOAUTH")
	}
	dialRaw(t, n.Addr, nil).expect(t, "AUTH hush-default", "+OK")
	for restless.ask("RESET") == "+RESET" {
		time.Sleep(100 * time.Millisecond)
	}
	for _, w := range waiting {
		w.expect(t, "", "closed")
	}
	after, _ := residentMiB(t, n)
	if took, grew := time.Since(began), after-before; took > 20*time.Second || grew > 32 {
		t.Errorf("500 strangers held %d MiB for %s", grew, took)
	}
}

func TestStrangersCannotKeepUsersOut(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{
		Nodes: 1, Partitions: 1, Flags: []string{"--max-connections", "8"},
		Env: []string{"BATON_PASSWORD=hush-default"}, Login: client.Options{Password: "hush-default"},
	})
	var users []rawConn
	for range 7 {
		for range 20 {
			dialRaw(t, c.Node(0).Addr, nil).expect(t, "PING", "-NOAUTH")
		}
		users = append(users, dialRaw(t, c.Node(0).Addr, nil))
		users[len(users)-1].expect(t, "AUTH hush-default", "+OK")
	}
	for _, user := range users {
		user.expect(t, "PING", "+PONG")
	}
}

func TestLimitsRefuseAtOnceAndCostLittleMemory(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{
		Nodes: 1, Partitions: 1, Flags: []string{"--max-connections", "40", "--memory-limit", "32MiB", "--idle-timeout", "2s"},
	})
	n := c.Node(0)
	request := func(args ...string) string {
		text := fmt.Sprint("*", len(args))
		for _, arg := range args {
			text += fmt.Sprintf("\r\n$%d\r\n%s", len(arg), arg)
		}
		return text
	}
	many := func(count int, format string) (words []string) {
		for i := range count {
			words = append(words, strings.Fields(fmt.Sprintf(format, i))...)
		}
		return words
	}
	eval := func(script string) string { return request("EVAL", script, "0") }
	for limit, test := range map[string][2]string{
		"key":           {request("SET", strings.Repeat("k", 64<<10+1), "v"), "-ERR"},
		"argument":      {"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16777217", "-ERR the request is too large"},
		"arguments":     {"*1048577", "-ERR the request is too large"},
		"request":       {"*3\r\n$16777216\r\n" + strings.Repeat("x", 16<<20) + "\r\n$16777216", "-ERR the request is too large"},
		"inline":        {strings.Repeat("x", 64<<10+1), "-ERR the request is too large"},
		"nesting":       {"*1\r\n*1", "-ERR Protocol error"},
		"string":        {"SETRANGE k 16777216 x", "-ERR"},
		"pattern":       {"KEYS " + strings.Repeat("*", 1025), "-ERR"},
		"watches":       {request(append([]string{"WATCH"}, many(10_001, "{k}%d")...)...), "-ERR"},
		"script":        {eval(strings.Repeat(" ", 256<<10+1)), "-ERR"},
		"script memory": {eval("local s = 'x' while true do s = s .. s end"), "-ERR"},
		"script steps":  {eval("while true do end"), "-ERR"},
		"script depth":  {eval("local function f() return 1 + f() end return f()"), "-ERR"},
		"prefixes":      {"CHANGES.OPEN 0 NOW " + strings.Join(many(65, "PREFIX %d"), " "), "-ERR"},
		"consumer name": {"CHANGES.CLAIM 0 " + strings.Repeat("n", 129), "-ERR"},
	} {
		w, began := dialRaw(t, n.Addr, nil), time.Now()
		if got := w.ask(test[0]); !strings.HasPrefix(got, test[1]) || time.Since(began) > 5*time.Second {
			t.Errorf("past the limit on %s: %.200q after %s", limit, got, time.Since(began))
		}
		_ = w.Close()
	}

	// until repeats a request for as long as it is accepted.
	until := func(most int, refusal string, w rawConn, next func(i int) string) {
		t.Helper()
		for i := range most + 1 {
			if got := w.ask(next(i)); !strings.HasPrefix(got, "+") {
				if !strings.HasPrefix(got, refusal) {
					t.Errorf("got %.200q, want %s", got, refusal)
				}
				return
			}
		}
		t.Errorf("no %s after %d requests", refusal, most)
	}
	value, w := strings.Repeat("v", 1<<20), dialRaw(t, n.Addr, nil)
	w.expect(t, "MULTI", "+OK")
	until(64, "-ERR", w, func(int) string { return request("SET", "k", value) })
	w.expect(t, "EXEC", "-EXECABORT")
	until(200, "-OOM", w, func(i int) string { return request("SET", fmt.Sprint(i), value) })
	w.expect(t, "DEL 0", ":1")

	// A client that asks for 4 GiB and reads none of it is made to wait.
	succeeds(io.WriteString(dialRaw(t, n.Addr, nil), strings.Repeat("GET 1\r\n", 4096)))(t)
	last := ""
	for i := 0; i <= 40 && !strings.HasPrefix(last, "-"); i++ {
		last = cmp.Or(dialRaw(t, n.Addr, nil).ask("PING"), last)
	}
	if last != "-ERR max number of clients reached" {
		t.Errorf("the 41st connection got %q", last)
	}
	if _, err := w.replies.ReadByte(); err != io.EOF {
		t.Errorf("an idle connection was not closed: %v", err)
	}
	if _, peak := residentMiB(t, n); peak > 768 {
		t.Errorf("the node's memory peaked at %d MiB", peak)
	}
}

func TestUnreadRepliesShareOneBudget(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	dialRaw(t, c.Node(0).Addr, nil).expect(t, "SETRANGE large 16000000 x", ":")
	for range 150 {
		dialRaw(t, c.Node(0).Addr, nil).ask("GET large")
	}
	dialRaw(t, c.Node(0).Addr, nil).expect(t, "STRLEN large", ":")
	if _, peak := residentMiB(t, c.Node(0)); peak > 1400 {
		t.Errorf("2,300 MiB of unread replies took %d MiB", peak)
	}
}
