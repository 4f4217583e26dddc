package e2e_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
)

// crash kills a supervised gateway, once it is old enough for that to be hidden, and waits for the next.
func crash(t *testing.T, g *testcluster.Gateway, meanwhile func()) {
	crashAs(t, g, redis.Options{Addr: g.Addr}, meanwhile)
}

// crashAs is crash for a gateway that wants a login.
func crashAs(t *testing.T, g *testcluster.Gateway, login redis.Options, meanwhile func()) {
	app := steadfast(t, login)
	app.BLPop(t.Context(), time.Second, "nothing")
	starts, pid := timesLogged(t, g, serve.GatewayListening), app.InfoMap(t.Context(), "server").Item("Server", "process_id")
	noError(t, app.Close())
	meanwhile()
	noError(t, syscall.Kill(succeeds(strconv.Atoi(pid))(t), syscall.SIGKILL))
	soon(t, "the next gateway", func() bool { return timesLogged(t, g, serve.GatewayListening) > starts })
}

func TestAHiddenCrashKeepsBusyConnectionsAndRunsEachWriteOnce(t *testing.T) {
	c, g := replaceable(t, "--supervise")
	ctx, crew := t.Context(), newCrew(t)
	for i := range 8 {
		options := redis.Options{Addr: g.Addr, Protocol: 2 + i%2, DB: i / 6}
		piped, watcher, scripted, key := steadfast(t, options), steadfast(t, options), steadfast(t, options), strconv.Itoa(i)
		crew.repeat("pipeline", func(n int64) error {
			pipe := piped.Pipeline()
			for k := range 100 {
				name := fmt.Sprint("piped", key, ":", k)
				pipe.Incr(ctx, name)
				pipe.Get(ctx, name)
				pipe.Incr(ctx, name)
			}
			pipe.MGet(ctx, "piped"+key+":0", "piped"+key+":1")
			cmds, err := pipe.Exec(ctx)
			for j, cmd := range cmds[:300] {
				if want := fmt.Sprint(": ", 2*n-1+int64(j%3/2)); !strings.HasSuffix(cmd.String(), want) {
					return fmt.Errorf("got %s, want%s", cmd, want)
				}
			}
			return err
		})
		crew.repeat("transaction", func(n int64) (err error) {
			for err = redis.TxFailedErr; errors.Is(err, redis.TxFailedErr); {
				err = watcher.Watch(ctx, func(tx *redis.Tx) error {
					pipe := tx.TxPipeline()
					sum := pipe.Incr(ctx, "watched"+key)
					_, err := pipe.Exec(ctx)
					return errors.Join(err, counted(sum, n))
				}, "watched"+key)
			}
			return err
		})
		hash := succeeds(scripted.ScriptLoad(ctx, "return redis.call('INCR', KEYS[1]) == tonumber(ARGV[1]) -- "+key).Result())(t)
		crew.repeat("script", func(n int64) error { return scripted.EvalSha(ctx, hash, []string{"scripted" + key}, n).Err() })
	}
	for i := range 8 {
		crew.awaitProgress()
		crash(t, g, func() {
			if i == 6 {
				c.Node(0).Kill()
			}
		})
		if i == 3 {
			noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
			soon(t, "a handover", func() bool { return timesLogged(t, g, "stopped") == 1 })
		}
	}
	crew.awaitProgress()
	crew.end()
	t.Log(regexp.MustCompile(`kept=.*`).FindAllString(succeeds(g.Log())(t), -1))
	noError(t, g.Terminate())
}

func TestAHiddenCrashClosesWhatItCannotKeepAndBreaksWatches(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	ctx, options, popped := t.Context(), redis.Options{Addr: g.Addr}, make(chan error, 1)
	sub, watcher := steadfast(t, options).Subscribe(ctx, "news"), steadfast(t, options)
	succeeds(sub.Receive(ctx))(t)
	go func() { popped <- steadfast(t, options).BLPop(ctx, 0, "jobs").Err() }()
	soon(t, "the pop to block", func() bool { return strings.Contains(watcher.Info(ctx, "clients").Val(), "blocked_clients:1") })
	err := watcher.Watch(ctx, func(tx *redis.Tx) error {
		crash(t, g, func() { noError(t, steadfast(t, options).Set(ctx, "seat", "ada", 0).Err()) })
		_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error { return pipe.Set(ctx, "seat", "bob", 0).Err() })
		return err
	}, "seat")
	if !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("a transaction whose key had changed got %v", err)
	}
	noError(t, watcher.RPush(ctx, "jobs", 1).Err())
	noError(t, <-popped)
	_, err = sub.ReceiveTimeout(ctx, time.Minute)
	saying(t, err, "EOF")
}

func TestAReadOfSeveralSlotsSeesNoLaterWriteAfterAHiddenCrash(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	ctx, crew, app := t.Context(), newCrew(t), redis.NewClient(&redis.Options{Addr: g.Addr, MaxRetries: -1, ReadTimeout: time.Minute})
	defer app.Close()
	for i := range 4 {
		crew.repeat("pipeline", func(n int64) error {
			pipe, key := app.Pipeline(), fmt.Sprint("{a}", i, ":", n)
			var reads []*redis.SliceCmd
			for range 300 {
				pipe.Incr(ctx, key)
				reads = append(reads, pipe.MGet(ctx, key, "b"))
			}
			_, _ = pipe.Exec(ctx) // the connection may be closed
			for j, read := range reads {
				if read.Err() == nil && read.Val()[0] != strconv.Itoa(j+1) {
					return fmt.Errorf("%s, want %d", read, j+1)
				}
			}
			return nil
		})
	}
	for range 5 {
		crash(t, g, func() {})
	}
	crew.awaitProgress()
	crew.end()
}

// Slow scripts hold up one part of the MGET, so at a crash only the GET behind it has had its reply.
func TestAReadSeesNoLessThanOneOfSeveralSlotsBeforeItAfterAHiddenCrash(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	ctx, crew, options := t.Context(), newCrew(t), redis.Options{Addr: g.Addr}
	writer, slow := steadfast(t, options), steadfast(t, options)
	noError(t, writer.Incr(ctx, "a").Err())
	crew.repeat("write", func(int64) error { return writer.Incr(ctx, "a").Err() })
	hash := succeeds(slow.ScriptLoad(ctx, "for i = 1, 5e6 do end return 1").Result())(t) // a new script may publish
	crew.repeat("script", func(int64) error { return slow.EvalSha(ctx, hash, []string{"b"}).Err() })
	for range 4 {
		reader := steadfast(t, options)
		crew.repeat("pipeline", func(int64) error {
			pipe := reader.Pipeline()
			first, second := pipe.MGet(ctx, "a", "b"), pipe.Get(ctx, "a")
			if _, err := pipe.Exec(ctx); err != nil {
				return err
			}
			before, _ := strconv.Atoi(first.Val()[0].(string))
			if after, _ := second.Int(); after < before {
				return fmt.Errorf("%s, and then %s", first, second)
			}
			return nil
		})
	}
	for range 2 {
		crash(t, g, func() {})
		crew.awaitProgress()
	}
	crew.end()
}

func TestATransactionsUnknownScriptGetsNoResultAfterAHiddenCrash(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	ctx, crew, app := t.Context(), newCrew(t), redis.NewClient(&redis.Options{Addr: g.Addr, MaxRetries: -1, ReadTimeout: time.Minute})
	defer app.Close()
	for i := range 16 {
		crew.repeat("transaction", func(int64) error {
			pipe, key := app.TxPipeline(), strconv.Itoa(i)
			pipe.Incr(ctx, key)
			script := pipe.EvalShaRO(ctx, strings.Repeat("0", 40), []string{key})
			if _, err := pipe.Exec(ctx); err == nil { // the connection may be closed
				return fmt.Errorf("got %s", script)
			}
			return nil
		})
	}
	for range 3 {
		crash(t, g, func() {})
		crew.awaitProgress()
	}
	crew.end()
}

func TestTheGatewayAfterAHiddenCrashKeepsToItsPredecessorsCluster(t *testing.T) {
	c, other := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8}), succeeds(testcluster.Start(t.Context(), testcluster.Options{Nodes: 1, Partitions: 8, Dir: t.TempDir()}))(t)
	defer other.Close()
	seed, leadsTo := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t), new(atomic.Value)
	defer seed.Close()
	leadsTo.Store(c.Node(0).Addr)
	go func() {
		for near, err := seed.Accept(); err == nil; near, err = seed.Accept() {
			if far, err := net.Dial("tcp", leadsTo.Load().(string)); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			}
		}
	}()
	g := succeeds(c.StartGateway(t.Context(), "--addr", seed.Addr().String(), testcluster.HandoverFlag, "--timeout=30s", "--supervise", "--hide-crashes"))(t)
	app := steadfast(t, redis.Options{Addr: g.Addr})
	noError(t, app.Set(t.Context(), "seat", "ada", 0).Err())
	crash(t, g, func() { leadsTo.Store(other.Node(0).Addr) })
	if got := app.Get(t.Context(), "seat"); got.Val() != "ada" {
		t.Errorf("got %s", got)
	}
}
