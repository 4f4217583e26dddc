package e2e_test

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster/wire"
)

// servedDuring runs slow, and counts the writes that another client of the same node
// completed meanwhile, on another partition. A blocked worker would allow one or two.
func servedDuring(t *testing.T, c *wire.Cluster, key string, slow func()) (served int) {
	other := c.Neighbour(key)
	conn := c.Dial(other)
	var done atomic.Bool
	var bystander sync.WaitGroup
	defer bystander.Wait()
	defer done.Store(true)
	bystander.Go(func() {
		var longest time.Duration
		defer func() { t.Logf("a bystander was served %d times, and waited at most %v", served, longest) }()
		for ; !done.Load(); served++ {
			start := time.Now()
			if r, err := conn.Do("INCR", other); err != nil || r.Kind != ':' {
				t.Errorf("a bystander got %v, %v", r, err)
				return
			}
			longest = max(longest, time.Since(start))
		}
	})
	slow()
	return
}

const fewestServed = 10

const runawayScript = `redis.call('SET', KEYS[1], 'spoiled') redis.call('SADD', KEYS[2], 'x') while true do pcall(function() while true do end end) end`

func TestRunawayScriptIsStoppedAndUndone(t *testing.T) {
	c := wire.New(t, "--workers", "1")
	conn := c.Dial("{a}")
	conn.Want("+OK", "SET", "{a}1", "sound")
	runaway := []string{"EVAL", runawayScript, "2", "{a}1", "{a}2"}
	if served := servedDuring(t, c, "{a}", func() { conn.Want("-ERR script ran for too long…", runaway...) }); served < fewestServed {
		t.Errorf("the worker served %d other commands while the script ran", served)
	}
	conn.Want("-ERR script used too much memory…", "EVAL",
		`redis.call('DEL', KEYS[1]) local t = {} for i = 1, 1000 do t[i] = string.rep('x', 1e6) .. i end`, "1", "{a}1")
	if r := conn.Pipeline([]string{"MULTI"}, []string{"DEL", "{a}1"}, runaway, []string{"EXEC"})[3]; !strings.HasPrefix(r.Text, "ERR script ran") {
		t.Errorf("a transaction with a runaway script gave %s", r)
	}
	conn.Want(`*[$"sound" _]`, "MGET", "{a}1", "{a}2")
	if seq := c.Partition("{a}").Seq; seq > 1 {
		t.Errorf("the partition has logged %d changes, want 1", seq)
	}
}

func TestRunawayScriptsCannotHoldUpARoleChange(t *testing.T) {
	const scripts = 200 // minutes of work
	c := wire.New(t, "--workers", "1")
	p, conn := c.Partition("{a}"), c.Dial("{a}")
	conn.Want("+OK", "SET", "{a}1", "sound")
	for range scripts {
		c.Must(conn.Send([]string{"EVAL", runawayScript, "2", "{a}1", "{a}2"}))
	}
	codes := map[string]int{}
	receive := func() {
		r, err := conn.Receive()
		c.Must(err)
		codes[strings.Fields(r.Text)[0]]++
	}
	receive() // so the second is running now
	c.Move("{a}", p.Replicas[0])
	c.Dial("{a}").Want(`*[$"sound" _]`, "MGET", "{a}1", "{a}2")
	for range scripts - 1 {
		receive()
	}
	if codes["ERR"] > 5 || codes["ERR"]+codes["MOVED"] != scripts {
		t.Errorf("the move should have cut the scripts short, but they ended in %v", codes)
	}
}

func TestEachRunawayScriptOfAPipelineGetsItsErrorThroughAGateway(t *testing.T) {
	c := wire.New(t)
	conn := wire.Dial(t, succeeds(c.StartGateway(t.Context(), "--timeout", "25s"))(t).Addr, 2)
	runaway := []string{"EVAL", runawayScript, "2", "{a}1", "{a}2"}
	for _, r := range conn.Pipeline(runaway, runaway, runaway) {
		if !strings.HasPrefix(r.Text, "ERR script ran for too long") {
			t.Errorf("got %s", r)
		}
	}
}

func TestHeavyCommandsDoNotStallOtherPartitions(t *testing.T) {
	const members, batch = 1_000_000, 10_000
	c := wire.New(t, "--workers", "1")
	conn := c.Dial("{big}")
	for from := 0; from < members; from += batch {
		set, ranks := []string{"SADD", "{big}set"}, []string{"ZADD", "{big}ranks"}
		for i := from; i < from+batch; i++ {
			n := strconv.Itoa(i)
			set, ranks = append(set, n), append(ranks, n, n)
		}
		conn.Want(":"+strconv.Itoa(batch), set...)
		conn.Want(":"+strconv.Itoa(batch), ranks...)
	}
	epoch := c.Partition("{big}").Epoch
	client := redis.NewClient(&redis.Options{Addr: c.Active("{big}").Addr, ReadTimeout: -1, MaxRetries: -1})
	defer client.Close()
	conn.Want(":1", "ZADD", "{big}ranks", "inf", "last")
	// A partition holds writes back while a replica applies a heavy one, and refuses those that have waited for 4 s.
	// The first write may pass before the replicas have said so.
	awaitReplicas := func() {
		passes := func() bool {
			r := conn.Call("INCR", "{big}probe")
			if r.Kind != ':' && !strings.Contains(r.Text, "too busy") {
				t.Fatalf("a write between heavy ones gave %s", r)
			}
			return r.Kind == ':'
		}
		for range 2 {
			soon(t, "the replicas to catch up", passes)
		}
	}
	for _, heavy := range []struct {
		covers int
		args   []any
	}{
		{members, []any{"SUNION", "{big}set", "{big}none"}},
		{members, []any{"ZINTERCARD", 2, "{big}set", "{big}ranks"}},
		{members, []any{"ZINTERSTORE", "{big}both", 2, "{big}set", "{big}ranks"}},
		// Half is the slowest range to remove. Nearly all takes only as long as a few of the bystander's writes.
		{members / 2, []any{"ZREMRANGEBYRANK", "{big}ranks", 0, members/2 - 1}},
	} {
		awaitReplicas()
		args := heavy.args
		served := servedDuring(t, c, "{big}", func() {
			reply, err := client.Do(t.Context(), args...).Result()
			if list, _ := reply.([]any); err != nil || reply != int64(heavy.covers) && len(list) != heavy.covers {
				t.Fatalf("%v did not cover every member: %v", args, err)
			}
		})
		if served < fewestServed {
			t.Errorf("the worker served %d other commands during %v", served, args)
		}
	}
	servedDuring(t, c, "{big}", func() {
		awaitReplicas()
		conn.Want(":"+strconv.Itoa(members/2), "ZREMRANGEBYRANK", "{big}ranks", "0", "-2")
		awaitReplicas()
		conn.Want("+OK", "RENAME", "{big}both", "{big}kept")
		awaitReplicas()
		conn.Want(":1", "DEL", "{big}set")
	})
	if now := c.Partition("{big}").Epoch; now != epoch {
		t.Errorf("the heavy commands cost the partition %d role changes", now-epoch)
	}
	for _, n := range c.Nodes() {
		if strings.Contains(succeeds(n.Log())(t), "a worker is stuck") {
			t.Errorf("the heavy commands held up the worker of %s", n.Name)
		}
	}
	// The replica that takes over may still be applying them.
	c.Active("{big}").Kill()
	c.Dial("{big}").Want(":"+strconv.Itoa(members), "ZCARD", "{big}kept")
}

func TestLargeUnsavedWriteIsUndone(t *testing.T) {
	c := wire.New(t)
	p, conn := c.Partition("{big}"), c.Dial("{big}")
	conn.Want(":1", "SADD", "{big}", "kept")
	add := []string{"SADD", "{big}"}
	for i := range 200_000 {
		add = append(add, strconv.Itoa(i))
	}
	conn.Want("+OK", "MULTI")
	conn.Want("+QUEUED", add...)
	// The others never take the write, and recover the partition without its active. They all
	// stop together, or a replica might be dropped first and leave too few to recover from.
	active := c.Named(p.Active)
	others := slices.Delete(c.Nodes(), active.Index, active.Index+1)
	for _, n := range others {
		n.Freeze()
	}
	conn.Want("-UNKNOWN…", "EXEC")
	active.Freeze()
	for _, n := range others {
		n.Kill()
	}
	for _, n := range others {
		c.Must(n.Restart(t.Context()))
	}
	c.Dial("{big}").Want(":1", "SADD", "{big}", "later")
	active.Thaw()
	c.Revive()
	c.Move("{big}", active.Name)
	c.Dial("{big}").Want(":2", "SCARD", "{big}")
}
