package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// replaceable starts a cluster, and a gateway that can hand over.
func replaceable(t *testing.T, flags ...string) (*testcluster.Cluster, *testcluster.Gateway) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8})
	return c, succeeds(c.StartGateway(t.Context(), append([]string{testcluster.HandoverFlag, "--timeout=30s"}, flags...)...))(t)
}

// replace starts a successor. The function waits for the old process to end of its own accord.
func replace(t *testing.T, g *testcluster.Gateway) (awaitEnd func()) {
	t.Helper()
	old := succeeds(g.Replace(t.Context()))(t)
	t.Cleanup(func() { old.Signal(syscall.SIGKILL) })
	return func() {
		t.Helper()
		soon(t, "the old gateway to end", func() bool { return !old.Running() })
		noError(t, old.Wait())
	}
}

// steadfast returns a client that has one connection, and fails rather than dial a second.
func steadfast(t *testing.T, o redis.Options) *redis.Client {
	var dialled atomic.Bool
	dial := redis.NewDialer(&o)
	o.PoolSize, o.MaxRetries, o.ReadTimeout = 1, -1, time.Minute
	o.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if dialled.Swap(true) {
			return nil, errors.New("the connection was lost")
		}
		return dial(ctx, network, addr)
	}
	app := redis.NewClient(&o)
	t.Cleanup(func() { _ = app.Close() })
	return app
}

// crew repeats steps until it is ended.
type crew struct {
	t      *testing.T
	ending atomic.Bool
	all    sync.WaitGroup
	steps  []*atomic.Int64
}

func newCrew(t *testing.T) *crew {
	c := &crew{t: t}
	t.Cleanup(c.end)
	return c
}

// repeat gives step the numbers from 1 on.
func (c *crew) repeat(name string, step func(n int64) error) {
	done := new(atomic.Int64)
	c.steps = append(c.steps, done)
	c.all.Go(func() {
		for ; !c.ending.Load(); done.Add(1) {
			if err := step(done.Load() + 1); err != nil && !c.ending.Swap(true) {
				c.t.Errorf("%s, step %d: %v", name, done.Load()+1, err)
			}
		}
	})
}

func (c *crew) awaitProgress() {
	for _, done := range c.steps {
		before := done.Load()
		soon(c.t, "progress", func() bool { return done.Load() > before+2 || c.ending.Load() })
	}
	if c.ending.Load() {
		c.t.FailNow()
	}
}

func (c *crew) end() {
	c.ending.Store(true)
	c.all.Wait()
}

func counted(cmd *redis.IntCmd, want int64) error {
	if got, err := cmd.Result(); err != nil || got != want {
		return errors.Join(err, fmt.Errorf("got %d, want %d", got, want))
	}
	return nil
}

func timesLogged(t *testing.T, g *testcluster.Gateway, text string) int {
	return strings.Count(succeeds(g.Log())(t), text)
}

func TestAHandoverKeepsBusyConnectionsAndRunsEachWriteOnce(t *testing.T) {
	_, g := replaceable(t)
	ctx, crew := t.Context(), newCrew(t)
	for i := range 8 {
		options := redis.Options{Addr: []string{g.Addr, g.ClusterAddr}[i%2], Protocol: 2 + i/4}
		piped, watcher, scripted, key := steadfast(t, options), steadfast(t, options), steadfast(t, options), strconv.Itoa(i)
		crew.repeat("pipeline", func(n int64) error {
			pipe := piped.Pipeline()
			for range 1999 {
				pipe.Incr(ctx, "piped"+key)
			}
			last := pipe.Incr(ctx, "piped"+key)
			_, err := pipe.Exec(ctx)
			return errors.Join(err, counted(last, 2000*n))
		})
		crew.repeat("transaction", func(n int64) error {
			return watcher.Watch(ctx, func(tx *redis.Tx) error {
				pipe := tx.TxPipeline()
				sum := pipe.Incr(ctx, "watched"+key)
				_, err := pipe.Exec(ctx)
				return errors.Join(err, counted(sum, n))
			}, "watched"+key)
		})
		hash := succeeds(scripted.ScriptLoad(ctx, "return redis.call('INCR', KEYS[1]) == tonumber(ARGV[1]) -- "+key).Result())(t)
		crew.repeat("script", func(n int64) error { return scripted.EvalSha(ctx, hash, []string{"scripted" + key}, n).Err() })
	}
	crew.repeat("new connection", func(n int64) error {
		app := redis.NewClient(&redis.Options{Addr: g.Addr, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Minute})
		defer app.Close()
		return counted(app.Incr(ctx, "dialled"), n)
	})
	for range 5 {
		crew.awaitProgress()
		replace(t, g)()
	}
	crew.awaitProgress()
	crew.end()
}

func TestAHandoverKeepsWhatAConnectionHasBegun(t *testing.T) {
	_, g := replaceable(t)
	ctx := t.Context()
	named, lost, untouched, touched, other := wire.Dial(t, g.Addr, 3), wire.Dial(t, g.Addr, 2), wire.Dial(t, g.Addr, 2), wire.Dial(t, g.Addr, 2), wire.Dial(t, g.Addr, 2)
	named.Pipeline([]string{"SELECT", "3"}, []string{"CLIENT", "SETNAME", "till"}, []string{"SET", "seat", "ada"})
	describe := func() string {
		return regexp.MustCompile(`age=\d+`).ReplaceAllString(fmt.Sprint(named.Call("CLIENT", "INFO"), named.Call("GET", "seat"), lost.Call("GET", "seat")), "")
	}
	lost.Call("SELECT", "99")
	before := describe()
	untouched.Call("WATCH", "a")
	touched.Call("WATCH", "b")

	halfway := succeeds(net.Dial("tcp", g.Addr))(t)
	defer halfway.Close()
	succeeds(halfway.Write([]byte("*2\r\n$4\r\nECHO\r\n$5\r\nhe")))(t)

	popped, expired := make(chan string, 1), make(chan error, 1)
	go func() {
		pipe := steadfast(t, redis.Options{Addr: g.Addr}).Pipeline()
		pop, behind := pipe.BLPop(ctx, 0, "jobs"), pipe.LLen(ctx, "jobs")
		_, err := pipe.Exec(ctx)
		popped <- fmt.Sprint(pop.Val(), behind.Val(), err)
	}()
	go func() {
		expired <- steadfast(t, redis.Options{Addr: g.Addr}).BLPop(ctx, 3*time.Second, "nothing").Err()
	}()
	soon(t, "the pops to block", func() bool { return strings.Contains(fmt.Sprint(other.Call("INFO", "clients")), "blocked_clients:2") })

	awaitEnd := replace(t, g)
	soon(t, "the old gateway to retire", func() bool { return timesLogged(t, g, serve.GatewayRetired) == 1 })
	other.Call("SET", "b", "7")
	for conn, key := range map[*wire.Conn]string{untouched: "a", touched: "b"} {
		conn.Pipeline([]string{"MULTI"}, []string{"INCR", key}, []string{"EXEC"})
	}
	awaitEnd()
	if got := fmt.Sprint(untouched.Call("INCR", "a"), touched.Call("INCR", "b")); !regexp.MustCompile(`^\D*2\D+8\D*$`).MatchString(got) {
		t.Errorf("want only the transaction whose key was left alone to have run: %s", got)
	}
	soon(t, "a pop to time out, although it keeps moving", func() bool {
		replace(t, g)()
		return len(expired) > 0
	})
	if err := <-expired; !errors.Is(err, redis.Nil) {
		t.Errorf("the pop with a timeout got %v", err)
	}
	other.Call("RPUSH", "jobs", "first", "second")
	if got := <-popped; got != "[jobs first] 1 <nil>" {
		t.Errorf("the pop and the command behind it got %s", got)
	}
	if after := describe(); after != before {
		t.Errorf("before: %s\nafter: %s", before, after)
	}
	succeeds(halfway.Write([]byte("llo\r\n")))(t)
	if reply := make([]byte, 64); string(reply[:succeeds(halfway.Read(reply))(t)]) != "$5\r\nhello\r\n" {
		t.Errorf("the command that was half sent got %q", reply)
	}
}

func TestBlockedPopsKeepTheirOrderThroughAHandover(t *testing.T) {
	_, g := replaceable(t)
	ctx, pusher, apps := t.Context(), steadfast(t, redis.Options{Addr: g.Addr}), [3]*redis.Client{}
	for i := range slices.Backward(apps[:]) { // the order in which they move
		apps[i] = steadfast(t, redis.Options{Addr: g.Addr})
		noError(t, apps[i].Ping(ctx).Err())
	}
	var pops sync.WaitGroup
	for i, app := range apps {
		pops.Go(func() {
			if got := app.BLPop(ctx, 0, "jobs"); !slices.Equal(got.Val(), []string{"jobs", strconv.Itoa(i)}) {
				t.Errorf("waiter %d: %s", i, got)
			}
		})
		soon(t, "it to block", func() bool {
			return strings.Contains(pusher.Info(ctx, "clients").Val(), fmt.Sprint("blocked_clients:", i+1))
		})
		pusher.BLPop(ctx, time.Second, "nothing") // ages are measured, so they must differ by more than a move takes
	}
	replace(t, g)()
	pusher.BLPop(ctx, time.Second, "{jobs}nothing")
	for i := range apps {
		noError(t, pusher.RPush(ctx, "jobs", i).Err())
		soon(t, "it to be taken", func() bool { return pusher.LLen(ctx, "jobs").Val() == 0 })
	}
	pops.Wait()
}

func TestSubscribersHearEachMessageOnceThroughHandovers(t *testing.T) {
	c, g := replaceable(t)
	ctx, hearers, publishers, direct := t.Context(), newCrew(t), newCrew(t), appOf(t, c)
	for i := range 30 {
		app := steadfast(t, redis.Options{Addr: g.Addr, Protocol: 2 + i%2})
		sub, topics := app.Subscribe(ctx), 0
		if i%3 != 0 {
			noError(t, sub.Subscribe(ctx, "news:0"))
			topics++
		}
		if i%3 != 1 {
			noError(t, sub.PSubscribe(ctx, "news:*"))
			topics++
		}
		for range topics {
			succeeds(sub.Receive(ctx))(t)
		}
		last := map[string]int{}
		hearers.repeat("subscriber", func(int64) error {
			got, err := sub.ReceiveTimeout(ctx, time.Minute)
			if err != nil {
				return err
			}
			m := got.(*redis.Message)
			if last[m.Pattern+m.Channel]++; m.Payload != strconv.Itoa(last[m.Pattern+m.Channel]) {
				return fmt.Errorf("heard %s, want %d", m, last[m.Pattern+m.Channel])
			}
			return nil
		})
	}
	for i := range 4 {
		publishers.repeat("publisher", func(n int64) error { return direct.Publish(ctx, fmt.Sprint("news:", i), n).Err() })
	}
	for range 8 {
		hearers.awaitProgress()
		replace(t, g)()
	}
	hearers.awaitProgress()
	hearers.end()
	publishers.end()
}

func TestAConsumerGetsEachChangeOnceThroughHandovers(t *testing.T) {
	c, g := replaceable(t)
	ctx, app, direct, cursor := t.Context(), steadfast(t, redis.Options{Addr: g.Addr}), appOf(t, c), any("0")
	nextKeys := func() (keys []string, err error) {
		for len(keys) == 0 {
			reply, err := app.Do(ctx, "CHANGES.CONSUME", "audit", cursor, "BLOCK", 50_000).Slice()
			if err != nil {
				return nil, err
			}
			cursor = reply[0]
			for _, text := range reply[1].([]any) {
				var line struct{ Key string }
				if err := json.Unmarshal([]byte(text.(string)), &line); err != nil {
					return nil, err
				} else if line.Key != "" {
					keys = append(keys, line.Key)
				}
			}
		}
		return keys, nil
	}
	for i := range 5 {
		key, got, awaitEnd := fmt.Sprint("key", i), make(chan string), func() {}
		if i%2 == 1 { // while it holds a batch that it has yet to acknowledge
			awaitEnd = replace(t, g)
			soon(t, "the old gateway to retire", func() bool { return timesLogged(t, g, serve.GatewayRetired) == i })
		}
		go func() { got <- fmt.Sprint(nextKeys()) }()
		if i%2 == 0 && i > 0 { // while it waits
			awaitEnd = replace(t, g)
			awaitEnd()
		}
		noError(t, direct.Set(ctx, key, 1, 0).Err())
		if keys := <-got; keys != "["+key+"] <nil>" {
			t.Fatalf("got %s, want only %s", keys, key)
		}
		awaitEnd()
	}
}

func TestClientsThatShareANameKeepTheirSharesThroughHandovers(t *testing.T) {
	c, g := replaceable(t)
	ctx, direct := t.Context(), appOf(t, c)
	apps, cursors := make([]*redis.Client, 3), make([]any, 3)
	for i := range apps {
		apps[i], cursors[i] = steadfast(t, redis.Options{Addr: g.Addr}), "0"
	}
	// round writes to every partition, and returns who got each key. Each client is left with a batch to acknowledge.
	round := func(value string) (readers map[string]int, repeats int) {
		const keys = 64
		readers = map[string]int{}
		for k := range keys {
			noError(t, direct.Set(ctx, fmt.Sprint("key", k), value, 0).Err())
		}
		soon(t, "every change", func() bool {
			for i, app := range apps {
				reply := succeeds(app.Do(ctx, "CHANGES.CONSUME", "audit", cursors[i], "BLOCK", 20).Slice())(t)
				cursors[i] = reply[0]
				for _, text := range reply[1].([]any) {
					var line struct{ Key, Value string }
					noError(t, json.Unmarshal([]byte(text.(string)), &line))
					if _, seen := readers[line.Key]; seen || line.Key != "" && line.Value != value {
						repeats++
					} else if line.Key != "" {
						readers[line.Key] = i
					}
				}
			}
			return len(readers) == keys
		})
		return readers, repeats
	}
	var shares map[string]int
	for i, steadyUntil := 0, time.Now().Add(time.Minute); time.Now().Before(steadyUntil); i++ { // until all have heard of each other
		if readers, repeats := round(fmt.Sprint("early", i)); repeats > 0 || !maps.Equal(readers, shares) {
			shares, steadyUntil = readers, time.Now().Add(time.Second)
		}
	}
	for i := range 4 {
		var ends []func()
		for range 1 + i%2 { // so some clients make no call on a gateway in the middle
			retired := timesLogged(t, g, serve.GatewayRetired)
			ends = append(ends, replace(t, g))
			soon(t, "the old gateway to retire", func() bool { return timesLogged(t, g, serve.GatewayRetired) > retired })
		}
		if readers, repeats := round(fmt.Sprint("late", i)); repeats > 0 || !maps.Equal(readers, shares) {
			t.Fatalf("after handover %d, %d changes came again, and the keys went to %v, not %v", i, repeats, readers, shares)
		}
		for _, awaitEnd := range ends {
			awaitEnd()
		}
	}
}

func TestTLSConnectionsStayWithTheOldGatewayUntilClosingCostsThemNothing(t *testing.T) {
	c, ctx := newSecuredCluster(t), t.Context()
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("data data hush-data\n"), 0o600))
	flags := append(tlsFlagsOf(c.authority), testcluster.HandoverFlag, "--timeout=30s", "--allow-plaintext", "--users-file", users)
	g := succeeds(c.StartGateway(ctx, flags...))(t)
	secure := redis.Options{Addr: g.Addr, Password: "hush-default", TLSConfig: c.tls, ReadTimeout: time.Minute}
	plain, removed := steadfast(t, redis.Options{Addr: g.Addr, Password: "hush-default"}), steadfast(t, redis.Options{Addr: g.Addr, Username: "data", Password: "hush-data"})
	noError(t, removed.Incr(ctx, "visits").Err())
	sub, popped := steadfast(t, secure).Subscribe(ctx, "news"), make(chan error, 1)
	succeeds(sub.Receive(ctx))(t)
	go func() { popped <- steadfast(t, secure).BLPop(ctx, 0, "jobs").Err() }()
	soon(t, "the pop to block", func() bool { return strings.Contains(plain.Info(ctx, "clients").Val(), "blocked_clients:1") })
	stock, crew := redis.NewClient(new(secure)), newCrew(t)
	defer stock.Close()
	crew.repeat("stock client", func(n int64) error { return counted(stock.Incr(ctx, "n"), n) })
	crew.awaitProgress()

	noError(t, os.WriteFile(users, []byte("data data hush-other\n"), 0o600))
	awaitEnd := replace(t, g)
	soon(t, "the old gateway to retire", func() bool { return timesLogged(t, g, serve.GatewayRetired) == 1 })
	soon(t, "a removed password to stop working", func() bool { return removed.Incr(ctx, "visits").Err() != nil })
	crew.awaitProgress()
	noError(t, errors.Join(plain.Publish(ctx, "news", "sold out").Err(), plain.RPush(ctx, "jobs", 1).Err(), <-popped))
	succeeds(sub.ReceiveMessage(ctx))(t)
	noError(t, sub.Unsubscribe(ctx))
	awaitEnd()
	crew.awaitProgress()
	crew.end()
	if timesLogged(t, g, secretMark) > 0 {
		t.Error("the log has a secret")
	}
}

func TestAGatewayStaysIfItsSuccessorIsNoGood(t *testing.T) {
	_, g := replaceable(t)
	ctx, app, crew := t.Context(), steadfast(t, redis.Options{Addr: g.Addr}), newCrew(t)
	crew.repeat("client", func(n int64) error { return counted(app.Incr(ctx, "n"), n) })
	crew.awaitProgress()
	if info := succeeds(os.Stat(filepath.Join(g.Dir, "handover")))(t); info.Mode().Perm() != 0o600 {
		t.Errorf("the socket has mode %s", info.Mode())
	}
	strange := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
	spare := succeeds(strange.NewGateway())(t)
	for want, flags := range map[string][]string{
		"which its successor must have too": {"--addr", strange.Node(0).Addr, "--listen", spare.Addr},
		"but the running gateway serves":    {"--addr", strange.Node(0).Addr},
		"cannot reach the nodes":            {"--addr", spare.Addr},
		"exists, and is not a socket":       {"--addr", spare.Addr, "--handover=log"},
	} {
		cmd := strange.Command(ctx, "gateway")
		cmd.Args, cmd.Dir = append([]string{cmd.Path, "gateway", testcluster.HandoverFlag, "--listen", g.Addr, "--cluster-listen", g.ClusterAddr}, flags...), g.Dir
		if said, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
			t.Errorf("%s gave %v, want %q: %s", flags, err, want, said)
		}
		crew.awaitProgress()
	}
	replace(t, g)()
	crew.awaitProgress()
	crew.end()
	noError(t, g.Restart(ctx)) // over the socket that a kill has left
}

func TestAGatewayWhoseSuccessorFailsReloadsJustWhenAsked(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	g := succeeds(c.NewGateway(testcluster.HandoverFlag, "--supervise"))(t)
	g.Binary = filepath.Join(t.TempDir(), "baton")
	noError(t, os.Symlink(c.Command(t.Context()).Path, g.Binary))
	noError(t, g.Restart(t.Context()))
	socket := filepath.Join(g.Dir, "handover")
	soon(t, "the socket", func() bool { return os.Remove(socket) == nil })
	noError(t, os.WriteFile(socket, nil, 0o600))
	asked := 0
	failSaying := func(failure string) {
		for i := range 40 {
			noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
			if i%4 == 3 || i >= 20 {
				asked++
				noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
			}
			soon(t, "the failure", func() bool { return timesLogged(t, g, failure) > i })
			soon(t, "a reload for each hangup", func() bool { return timesLogged(t, g, "reloaded") == asked })
		}
	}
	failSaying("baton: ")
	noError(t, os.Remove(g.Binary))
	failSaying("cannot start a successor")
}

func servingPid(t *testing.T, g *testcluster.Gateway) int {
	info := steadfast(t, redis.Options{Addr: g.Addr}).InfoMap(t.Context(), "server")
	return succeeds(strconv.Atoi(info.Item("Server", "process_id")))(t)
}

// crashAtOnce kills a supervised gateway, and waits for the next.
func crashAtOnce(t *testing.T, g *testcluster.Gateway, pid int) {
	starts := timesLogged(t, g, serve.GatewayListening)
	noError(t, syscall.Kill(pid, syscall.SIGKILL))
	soon(t, "the next gateway", func() bool { return timesLogged(t, g, serve.GatewayListening) > starts })
}

func TestASupervisorReplacesItsGatewayAndEndsWithTheLast(t *testing.T) {
	_, g := replaceable(t, "--supervise")
	ctx, app, crew := t.Context(), steadfast(t, redis.Options{Addr: g.Addr}), newCrew(t)
	crew.repeat("client", func(n int64) error { return counted(app.Incr(ctx, "n"), n) })
	for i := range 3 {
		crew.awaitProgress()
		noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
		soon(t, "the old gateway to stop", func() bool { return timesLogged(t, g, "stopped") == i+1 })
	}
	noError(t, syscall.Kill(g.Pid(), syscall.SIGHUP))
	soon(t, "the reload", func() bool { return timesLogged(t, g, "reloaded") == 1 })
	crew.awaitProgress()
	crew.end()
	noError(t, g.Terminate())
	if stops := timesLogged(t, g, "stopped"); stops != 4 {
		t.Errorf("%d of 4 gateways have stopped", stops)
	}

	noError(t, g.Restart(ctx))
	if runtime.GOOS == "linux" { // where TestASupervisorGivesUpAtTheThirdEarlyCrashInARow holds instead
		return
	}
	pid, wait := servingPid(t, g), g.ExpectExit(ctx)
	noError(t, syscall.Kill(pid, syscall.SIGKILL))
	saying(t, wait(), "the gateway has ended: signal: killed")
}
