//go:build interop

package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/valkey"
)

var redisProgram = flag.String("redis", "valkey-server", "the server that the tests of moving in import from, and go back to")

const redisPassword = "open sesame"

// batonUser gives a server the way back's user.
var batonUser = []string{"--user", "baton", "on", ">" + redisPassword, "~*", "&*", "+@all"}

// A move is a cluster with a gateway, whose `baton` commands know redisPassword.
type move struct {
	*depot
	gateway string
	clients [16]*redis.Client // through it, by database
}

func newMove(t *testing.T) *move { return newMoveWith(t, testcluster.Options{Partitions: 64}) }

func newMoveWith(t *testing.T, options testcluster.Options) *move {
	options.Env = []string{"BATON_REDIS_PASSWORD=" + redisPassword}
	d := newDepot(t, options)
	return &move{depot: d, gateway: succeeds(d.StartGateway(d.ctx, "--timeout", "1m"))(t).Addr}
}

func (m *move) startRedis(flags ...string) *valkey.Server {
	flags = append([]string{"--requirepass", redisPassword, "--masterauth", redisPassword, "--repl-diskless-sync-delay", "0"}, flags...)
	flags = append(flags, batonUser...)
	s := succeeds(valkey.Start(m.ctx, valkey.Options{Program: *redisProgram, Dir: m.t.TempDir(), Flags: flags}))(m.t)
	m.t.Cleanup(s.Close)
	return s
}

func (m *move) dial(addr, password string, database int) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: addr, Password: password, DB: database, Protocol: 2, ReadTimeout: time.Minute, MaxRetries: -1})
	m.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (m *move) baton(database int) *redis.Client {
	if m.clients[database] == nil {
		m.clients[database] = m.dial(m.gateway, "", database)
	}
	return m.clients[database]
}

// do runs commands whose words are parted by spaces.
func (m *move) do(c redis.UniversalClient, commands ...string) {
	m.t.Helper()
	for _, command := range commands {
		if err := c.Do(m.ctx, anys(strings.Fields(command))...).Err(); err != nil && err != redis.Nil { //nolint:errorlint // it is never wrapped
			m.t.Fatalf("%.80s: %v", command, err)
		}
	}
}

func anys(words []string) (args []any) {
	for _, word := range words {
		args = append(args, word)
	}
	return args
}

func hasFieldDeadlines(ctx context.Context, c redis.UniversalClient) bool {
	return c.Do(ctx, "HPERSIST", "none", "FIELDS", 1, "f").Err() == nil
}

// A background is a `baton` command that is running.
type background struct {
	t      *testing.T
	cmd    *exec.Cmd
	output transcript
	exited chan error
}

func (t *transcript) Write(b []byte) (int, error) { t.add(b); return len(b), nil }

func (m *move) start(args ...string) *background {
	b := &background{t: m.t, cmd: m.Command(m.ctx, args...), exited: make(chan error, 1)}
	b.cmd.Stdout, b.cmd.Stderr = &b.output, &b.output
	m.must(b.cmd.Start())
	go func() { b.exited <- b.cmd.Wait() }()
	m.t.Cleanup(func() { m.t.Logf("baton %s:\n%.6000s", args, b.output.read()) })
	return b
}

func (b *background) said(text string) bool { return strings.Contains(string(b.output.read()), text) }

func (b *background) await(text string) {
	b.t.Helper()
	soon(b.t, text, func() bool { return b.said(text) })
}

// awaitReload returns once an import has loaded anew and follows again. A stop before that rightly fails.
func (b *background) awaitReload() {
	b.t.Helper()
	reloaded := regexp.MustCompile(`(?s)loaded anew.*msg=following`)
	soon(b.t, "the end of the new load", func() bool { return reloaded.Match(b.output.read()) })
}

func (b *background) signal(s syscall.Signal) {
	if noError(b.t, b.cmd.Process.Signal(s)); s == syscall.SIGSTOP {
		testcluster.AwaitStopped(b.cmd.Process.Pid)
	}
}

func (b *background) stop() error {
	b.signal(syscall.SIGINT)
	return b.wait()
}

func (b *background) wait() error {
	b.t.Helper()
	soon(b.t, "the exit", func() bool { return len(b.exited) > 0 })
	return <-b.exited
}

// contents reads a database with ordinary commands, so that it shares no code with what is being tested. It takes each server that has some.
func (m *move) contents(servers ...*redis.Client) map[string]string {
	m.t.Helper()
	all := map[string]string{}
	for _, c := range servers {
		m.awaitEmptyHashes(c)
		keys := slices.DeleteFunc(succeeds(c.Keys(m.ctx, "*").Result())(m.t), func(key string) bool { return strings.HasPrefix(key, "baton:follow:") })
		types := succeeds(c.Pipelined(m.ctx, func(p redis.Pipeliner) error {
			for _, key := range keys {
				p.Type(m.ctx, key)
			}
			return nil
		}))(m.t)
		pipe, texts := c.Pipeline(), map[string]func() any{}
		for i, key := range keys {
			deadline := pipe.Do(m.ctx, "PEXPIRETIME", key)
			var value func() any
			switch types[i].(*redis.StatusCmd).Val() {
			case "string":
				r := pipe.Get(m.ctx, key)
				value = func() any {
					if strings.HasPrefix(r.Val(), "HYLL") { // whose bytes differ by server
						return succeeds(c.PFCount(m.ctx, key, key).Result())(m.t) // with two keys, no cached count is used
					}
					return r.Val()
				}
			case "hash":
				r := pipe.HGetAll(m.ctx, key)
				value = func() any {
					// A server that lacks the command has no such deadlines.
					if !strings.HasPrefix(key, "plain") {
						if deadlines := c.HPExpireTime(m.ctx, key, slices.Sorted(maps.Keys(r.Val()))...).Val(); slices.Max(append(deadlines, -1)) > 0 {
							return fmt.Sprint(r.Val(), asRedisKeeps(deadlines))
						}
					}
					return r.Val()
				}
			case "set":
				r := pipe.SMembers(m.ctx, key)
				value = func() any { return slices.Sorted(slices.Values(r.Val())) }
			case "zset":
				r := pipe.ZRangeWithScores(m.ctx, key, 0, -1)
				value = func() any { return strings.ReplaceAll(fmt.Sprint(r.Val()), "{-0 ", "{0 ") }
			case "list":
				r := pipe.LRange(m.ctx, key, 0, -1)
				value = func() any { return fmt.Sprintf("%q", r.Val()) }
			case "stream":
				value = func() any { return m.timeline(c, key) }
			default:
				continue
			}
			texts[key] = func() any { return fmt.Sprint(types[i], " until ", deadline.Val(), ": ", value()) }
		}
		_, _ = pipe.Exec(m.ctx) // an error shows as a difference
		for key, text := range texts {
			all[key] = text().(string)
		}
	}
	return all
}

// awaitEmptyHashes waits until Redis has removed the hashes whose fields are all due, which it can list for seconds more.
// Baton must list none, so it gets no such time.
func (m *move) awaitEmptyHashes(c *redis.Client) {
	m.t.Helper()
	if strings.Contains(succeeds(c.Info(m.ctx, "server").Result())(m.t), "baton_version") {
		return
	}
	for _, key := range succeeds(c.Keys(m.ctx, "hold:*:fields").Result())(m.t) {
		soon(m.t, "Redis to remove "+key, func() bool { return len(c.HGetAll(m.ctx, key).Val()) > 0 || c.Exists(m.ctx, key).Val() == 0 })
	}
}

// asRedisKeeps cuts the deadlines of fields off at the year 4199, unless the server is Valkey.
func asRedisKeeps(deadlines []int64) []int64 {
	if *redisProgram != "valkey-server" {
		for i := range deadlines {
			deadlines[i] = min(deadlines[i], 1<<46-1)
		}
	}
	return deadlines
}

// calls counts a server's runs of a command.
func (m *move) calls(c *redis.Client, command string) (n int) {
	_, _ = fmt.Sscanf(c.InfoMap(m.ctx, "commandstats").Item("Commandstats", "cmdstat_"+command), "calls=%d", &n)
	return n
}

func (m *move) wantSame(when string, inRedis, inBaton map[string]string) {
	m.t.Helper()
	wrong := 0
	keys := maps.Clone(inRedis)
	maps.Copy(keys, inBaton)
	for key := range keys {
		if inRedis[key] != inBaton[key] {
			if wrong++; wrong <= 10 {
				m.t.Errorf("%s, %q differs:\nRedis: %.400q\nBaton: %.400q", when, key, inRedis[key], inBaton[key])
			}
		}
	}
	if m.t.Logf("%s: %d keys", when, len(keys)); wrong > 0 || len(keys) == 0 {
		m.t.Fatalf("%s, %d of %d keys differ", when, wrong, len(keys))
	}
}

// shop writes until the function that it returns is called, which waits until no short deadline is left. It sends every
// command that Baton has, counts and appends so that a repeat or a loss shows, and renews deadlines at the last moment.
func (m *move) shop(c redis.UniversalClient, seed uint64) (stop func()) {
	const short = 30 * time.Millisecond
	var stopping atomic.Bool
	var writers sync.WaitGroup
	timed := hasFieldDeadlines(m.ctx, c)
	_, sharded := c.(*redis.ClusterClient)
	for w := range uint64(6) {
		writers.Go(func() {
			g := commandtest.NewGenerator(seed*10+w, fmt.Sprint("g", w))
			for i := 0; !stopping.Load(); i++ {
				_, _ = c.Pipelined(m.ctx, func(p redis.Pipeliner) error { // many are meant to fail
					for range 5 {
						// After one script has crossed slots, as a random one may, a Valkey 9.1.0 in a cluster fails every later script.
						if args := g.Next(); !sharded || args[0] != "EVAL" {
							p.Do(m.ctx, anys(args)...)
						}
					}
					p.Incr(m.ctx, fmt.Sprint("count:", i%300))
					p.Eval(m.ctx, "redis.call('INCR', KEYS[1]) return redis.call('APPEND', KEYS[1], 0)", []string{fmt.Sprint("scripted:", seed, w, i/5)})
					p.RPush(m.ctx, fmt.Sprint("queue:", i%50), i)
					p.LTrim(m.ctx, fmt.Sprint("queue:", i%50), -500, -1)
					p.HSet(m.ctx, fmt.Sprint("plain cart:", seed, w, i%500), i%7, i)
					p.Expire(m.ctx, fmt.Sprint("plain cart:", seed, w, i%500), time.Hour)
					return nil
				})
				if i%10 == 0 {
					hold := fmt.Sprint("hold:", seed, w, i)
					c.RPush(m.ctx, hold, "made")
					c.PExpire(m.ctx, hold, short)
					if timed {
						c.HSet(m.ctx, hold+":fields", "seats", 1, "brief", 1, []string{"brief", "lasting"}[i/10%2], 1)
						c.HPExpire(m.ctx, hold+":fields", short, "seats", "brief")
						c.HIncrBy(m.ctx, hold+":fields", "seats", 1)
						c.HPExpire(m.ctx, hold+":fields", time.Hour, "seats")
					}
					if c.RPush(m.ctx, hold, "renewed"); i%20 == 0 {
						c.Expire(m.ctx, hold, time.Hour)
					}
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() {
		stopping.Store(true)
		writers.Wait()
		time.Sleep(2 * short)
	}
	m.t.Cleanup(stop)
	return stop
}

// failNode kills a node, and has it back in a while.
func (m *move) failNode(i int) {
	m.Node(i).Kill()
	time.Sleep(700 * time.Millisecond)
	m.must(m.Node(i).Restart(m.ctx))
	m.must(m.WaitHealthy(m.ctx))
}

// lag holds a process up for longer than the shop's short deadlines.
func (b *background) lag() {
	b.signal(syscall.SIGSTOP)
	time.Sleep(300 * time.Millisecond)
	b.signal(syscall.SIGCONT)
}
