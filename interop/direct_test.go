//go:build interop

package interop

import (
	"cmp"
	"errors"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

// Each program counts up a key on default options, and fails at a count that is not the next.
func TestMovesMakeNoDirectClientRepeatOrReorderAWrite(t *testing.T) {
	must(t, installJS())
	c := wire.New(t)
	var clients sync.WaitGroup
	for name, program := range map[string][]string{
		"ioredis 5":    {"node", drivers.Path("js", "count.js")},
		"ioredis 6":    {"node", drivers.Path("js", "count.js")},
		"redis-rb":     {"ruby", drivers.Path("ruby", "count.rb")},
		"redis-py 4.3": {"/usr/bin/python3", "-B", drivers.Path("python", "direct.py"), "count"},
		"redis-py 7":   {"python3", "-B", drivers.Path("python", "direct.py"), "count"},
	} {
		clients.Go(func() {
			out, err := exec.CommandContext(patiently(t), program[0], append(program[1:], c.Addrs()[0], "{n}"+name)...).CombinedOutput()
			if err != nil {
				t.Errorf("%s: %v\n%s", name, err, out)
			}
		})
	}
	done := make(chan struct{})
	go func() { clients.Wait(); close(done) }()
	for moves := 0; ; moves++ {
		select {
		case <-done:
			t.Log(moves, "moves")
			return
		default:
			c.Move("{n}", c.Partition("{n}").Replicas[moves%2])
		}
	}
}

func TestAMoveAbortsRedisPysWatchedTransaction(t *testing.T) {
	c := wire.New(t)
	converse(t, "python3", []string{drivers.Path("python", "direct.py"), "watch", c.Addrs()[0], "seat"},
		func() { c.Move("seat", c.Partition("seat").Replicas[0]) },
		func() { c.Dial("seat").Want("+OK", "SET", "seat", "bob") })
	c.Dial("seat").Want(`$"bob"`, "GET", "seat")
}

func TestRedisPyRepeatsNoPipelineWhileAPartitionIsDown(t *testing.T) {
	t.Run("7", func(t *testing.T) { pipelineInAnOutage(t, "python3") })
	t.Run("4.3", func(t *testing.T) { pipelineInAnOutage(t, "/usr/bin/python3") })
}

func pipelineInAnOutage(t *testing.T, python string) {
	c := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 64, Copies: 2, MinCopies: 2})
	status, err := c.Status(t.Context())
	must(t, err)
	keys := map[[2]string]string{} // by active and replica
	for i := range 1000 {
		p := wire.PartitionOf(status, strconv.Itoa(i))
		keys[[2]string{p.Active, p.Replicas[0]}] = strconv.Itoa(i)
	}
	first := wire.PartitionOf(status, "0")
	live, other := c.Named(first.Active), c.Named(first.Replicas[0])
	lost := c.Except(live, other)
	up, down := "0", cmp.Or(keys[[2]string{other.Name, lost[0].Name}], keys[[2]string{other.Name, lost[1].Name}])
	converse(t, python, []string{drivers.Path("python", "direct.py"), "outage", live.Addr, up, down}, func() {
		testcluster.KillAtOnce(lost...) // with no majority, nothing replaces them
		for ctx, probe := patiently(t), wire.Dial(t, other.Addr, 2); !strings.Contains(probe.Call("GET", down).Text, "no active"); {
			must(t, ctx.Err())
		}
	})
	wire.Dial(t, live.Addr, 2).Want(`$"1"`, "GET", up)
}

func TestMistakesInTransactionsEndAsInValkey(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	g, err := c.StartGateway(t.Context())
	must(t, err)
	valkey := commandtest.StartValkey(t)
	codes := func(addr, commands string) (codes string) {
		conn := wire.Dial(t, addr, 2)
		for command := range strings.SplitSeq(commands, "; ") {
			codes += strings.Fields(conn.Call(strings.Fields(command)...).String())[0] + " "
		}
		return codes
	}
	for _, commands := range []string{
		"MULTI; MULTI; SET x 1; EXEC; GET x",
		"MULTI; WATCH x; SET x 2; EXEC; GET x",
		"MULTI; EXEC x; SET x 3; EXEC; GET x",
		"WATCH x; SET x 4; EXEC x; MULTI; GET x; EXEC",
	} {
		want := codes(valkey, commands)
		for name, addr := range map[string]string{"node": c.Node(0).Addr, "gateway": g.Addr} {
			if got := codes(addr, commands); got != want {
				t.Errorf("%s: a %s gave %s, and Valkey %s", commands, name, got, want)
			}
		}
	}
}

// It takes any error that it does not know for a missing key.
func TestPhpredisThrowsInAnOutage(t *testing.T) {
	t.Run("from a node", func(t *testing.T) {
		c := wire.New(t)
		phpredisThrows(t, c, c.Active("k").Addr)
	})
	t.Run("from a gateway", func(t *testing.T) {
		c := wire.New(t)
		g, err := c.StartGateway(t.Context())
		must(t, err)
		phpredisThrows(t, c, g.ClusterAddr)
	})
}

func phpredisThrows(t *testing.T, c *wire.Cluster, addr string) {
	active, probe := c.Active("k"), wire.Dial(t, addr, 2)
	probe.Want("+OK", "SET", "k", "v")
	const program = `$c = new RedisCluster(null, [$argv[1]]); echo "\n"; fgets(STDIN);
		try { var_export($c->get('k')); } catch (RedisClusterException $e) { echo $e->getMessage(); }`
	php := exec.CommandContext(patiently(t), "php", "-r", program, addr)
	in, err := php.StdinPipe()
	must(t, err)
	out, err := php.StdoutPipe()
	must(t, err)
	must(t, php.Start())
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	testcluster.KillAtOnce(c.Except(active)...)
	for ctx := patiently(t); !strings.Contains(probe.Call("GET", "k").Text, "UNAVAILABLE"); {
		must(t, ctx.Err())
	}
	must(t, in.Close())
	got, err := io.ReadAll(out)
	must(t, errors.Join(err, php.Wait()))
	if !strings.Contains(string(got), "Cluster is down") {
		t.Errorf("GET of a key that exists gave %s", got)
	}
}
