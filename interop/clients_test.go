//go:build interop

package interop

import (
	"net"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

func TestJavaScriptTypes(t *testing.T) {
	if err := installJS(); err != nil {
		t.Fatal(err)
	}
	if err := drivers.Npm("run", "check"); err != nil {
		t.Fatal(err)
	}
}

func TestClientsWorkThroughFailover(t *testing.T) {
	for _, name := range drivers.Tuned {
		// redis-py 4.3.4 cannot refresh its map once the first node in it has failed, since it tries to
		// copy a lock. So its default options meet the last node's failure, and the remedy the first's.
		victim := firstSlotKey
		if name == "redis-py-4" {
			t.Run(name+" as recommended", func(t *testing.T) { failOver(t, name, true, firstSlotKey) })
			victim = lastSlotKey
		}
		t.Run(name, func(t *testing.T) { failOver(t, name, false, victim) })
	}
}

const firstSlotKey, lastSlotKey = "06S", "6ZJ" // slots 0 and 16383

// failOver moves a partition under a client, and then kills the active of a key.
func failOver(t *testing.T, name string, recommended bool, victimKey string) {
	c := wire.New(t)
	client := connect(t, name, drivers.Options{Addrs: c.Addrs(), Cluster: true, Recommended: recommended})
	load := drivers.Start(client, name)
	defer load.Stop()
	writing := func(when string) {
		if _, err := load.Await(time.Now(), patience); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	writing("at first")
	key := name + "{0}"
	p := c.Partition(key)
	for _, node := range []string{p.Replicas[0], p.Active} {
		c.Move(key, node)
		writing("after a move")
	}
	if errors := load.Errors(); len(errors) > 0 {
		t.Errorf("no node has failed, yet there were errors: %v", errors)
	}

	victim := c.Active(victimKey)
	victim.Kill()
	writing("after a kill")
	c.Revive(victim)
	writing("after the node's return")
	load.Stop()
	c.Must(load.Verify(t.Context(), c.Addrs()))
}

func TestRueidisCannotCacheWhatWillNotBeInvalidated(t *testing.T) {
	c := wire.New(t)
	c.Dial("price").Want("+OK", "SET", "price", "10")
	gateway, _ := startGateway(t, c.Cluster)
	for _, options := range []rueidis.ClientOption{
		{InitAddress: c.Addrs()}, {InitAddress: c.Addrs(), DisableCache: true},
		{InitAddress: gateway.Addrs, DisableCache: true},
	} {
		disabled := options.DisableCache
		client, err := rueidis.NewClient(options)
		c.Must(err)
		defer client.Close()
		for range 2 {
			price := c.Dial("price").Call("INCR", "price").Text
			got, err := client.DoCache(t.Context(), client.B().Get().Key("price").Cache(), time.Minute).ToString()
			if disabled && got != price || !disabled && err == nil {
				t.Errorf("with DisableCache %t and a price of %s, DoCache gave %q, %v", disabled, price, got, err)
			}
		}
	}
}

func runTool(t *testing.T, addr, program string, args ...string) string {
	host, port, _ := net.SplitHostPort(addr)
	out, err := exec.CommandContext(t.Context(), program, append([]string{"-h", host, "-p", port}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v: %s", program, args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func runBenchmark(t *testing.T, addr string, flags ...string) {
	// Valkey's default list goes on to functions, which Baton lacks.
	const tests = "PING_INLINE,PING_MBULK,SET,GET,INCR,LPUSH,RPUSH,LPOP,RPOP,SADD,HSET,SPOP,ZADD,ZPOPMIN,LRANGE_600,MSET,MGET"
	out := runTool(t, addr, "redis-benchmark", append(flags, "-n", "2000", "-r", "1000", "--csv", "-t", tests)...)
	for test := range strings.SplitSeq(tests, ",") {
		if !strings.Contains(out, "\n\""+test) {
			t.Fatalf("redis-benchmark did not finish %s:\n%s", test, out)
		}
	}
}

func TestCommandLineTools(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{})
	for i, addr := range c.Addrs() {
		if got := runTool(t, addr, "valkey-cli", "-c", "INCR", "visits"); got != strconv.Itoa(i+1) {
			t.Errorf("valkey-cli -c, started at node %d, printed %q", i, got)
		}
	}
	runBenchmark(t, c.Node(0).Addr, "--cluster")
	for _, addr := range c.Addrs() {
		if keys, _ := strconv.Atoi(runTool(t, addr, "valkey-cli", "DBSIZE")); keys < 100 {
			t.Errorf("redis-benchmark left %d keys on %s", keys, addr)
		}
	}
}
