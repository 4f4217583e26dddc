package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestAForwardedScriptHasItsUsersRights(t *testing.T) {
	forwardAScript(t, testcluster.Options{}, func(*testcluster.Node) {})
}

// Only the node that runs a script sees its commands, so that node must know whose they are.
// prepare is given the node that will forward it.
func forwardAScript(t *testing.T, options testcluster.Options, prepare func(*testcluster.Node)) {
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("shop data hush-shop prefix=shop:\n"), 0o600))
	options.Nodes, options.Partitions, options.Flags = 3, 1, []string{"--users-file", users}
	options.Env, options.Login.Password = []string{"BATON_PASSWORD=hush", "BATON_SECRET=hush-cluster-secret"}, "hush"
	c := testcluster.New(t, options)
	prepare(c.Node(0))
	noError(t, c.WaitSettled(t.Context()))
	succeeds(c.RunCLI(t.Context(), "move", "0", c.Node(0).Name))(t)
	conn := wire.Dial(t, c.Node(0).Addr, 2, "AUTH", "shop", "hush-shop")
	conn.Want("+OK", "WATCH", "shop:{a}") // so that it is not redirected
	succeeds(c.RunCLI(t.Context(), "move", "0", c.Node(1).Name))(t)
	conn.Want(":1", "EVAL", "return redis.call('INCR', KEYS[1])", "1", "shop:{a}")
	conn.Want(":7", "EVALSHA", conn.Call("SCRIPT", "LOAD", "return 7").Text, "1", "shop:{a}")
	if r := conn.Call("EVAL", "return redis.call('INCR', 'bank:{a}')", "1", "shop:{a}"); !strings.Contains(r.Text, "NOPERM") {
		t.Errorf("a script that goes beyond its user's keys gave %s", r)
	}
}

func TestALargeForwardedPipelineKeepsItsOrder(t *testing.T) {
	const rounds = 4000
	c := wire.New(t)
	conn, value := c.Dial("{a}"), strings.Repeat("v", 3<<20)
	conn.Want("+OK", "WATCH", "{a}")
	c.Move("{a}", c.Partition("{a}").Replicas[0])
	var pipeline [][]string
	for i := range rounds {
		size := 1000
		if i%1000 == 0 {
			size = len(value)
		}
		pipeline = append(pipeline, []string{"INCR", "{a}n"}, []string{"SET", "{a}", value[:size]}, []string{"GET", "{a}"})
	}
	replies := conn.Pipeline(pipeline...)
	for i := range rounds {
		if count, got := replies[3*i], replies[3*i+2]; count.Text != fmt.Sprint(i+1) || got.Text != pipeline[3*i+1][2] {
			t.Fatalf("round %d gave %s and %.80s", i, count, got)
		}
	}
}

func TestAForwardedReplyIsInItsConnectionsProtocol(t *testing.T) {
	c := wire.New(t)
	pipeline := [][]string{
		{"DEL", "{a}h", "{a}z"}, {"HSET", "{a}h", "seat", "17"}, {"ZADD", "{a}z", "1.5", "ada"},
		{"HGETALL", "{a}h"}, {"ZSCORE", "{a}z", "ada"}, {"GET", "{a}"}, {"BLPOP", "{a}", "0.01"},
	}
	for _, proto := range []int{2, 3} {
		conn := wire.Dial(t, c.Active("{a}").Addr, proto)
		conn.Want("+OK", "WATCH", "{a}") // so that it is not redirected
		want := fmt.Sprint(conn.Pipeline(pipeline...)[1:])
		c.Move("{a}", c.Partition("{a}").Replicas[0])
		if got := fmt.Sprint(conn.Pipeline(pipeline...)[1:]); got != want {
			t.Errorf("in RESP%d, forwarding gave %s, want %s", proto, got, want)
		}
	}
}

// The scripts share a partition, so the last is answered after seconds.
func TestForwardedCommandsWaitForAnActiveThatIsAtWork(t *testing.T) {
	const workers, slowPop = 8, "for i = 1, 3e7 do end return redis.call('LPOP', KEYS[1])"
	c := wire.New(t)
	here := "0"
	for i := 1; c.Active(here) == c.Active("jobs"); i++ {
		here = strconv.Itoa(i)
	}
	pusher := c.Dial("jobs")
	for i := range workers {
		pusher.Want(":"+strconv.Itoa(i+1), "RPUSH", "jobs", "job")
	}
	var all sync.WaitGroup
	for range workers {
		conn := c.Dial(here)
		all.Go(func() {
			if got := conn.Pipeline([]string{"SET", here, "1"}, []string{"EVAL", slowPop, "1", "jobs"})[1]; got.Text != "job" {
				t.Errorf("a script gave %s", got)
			}
		})
	}
	all.Wait()
}
