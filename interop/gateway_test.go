//go:build interop

package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// startGateway returns default options for its two ports.
func startGateway(t *testing.T, c *testcluster.Cluster, flags ...string) (plain, cluster drivers.Options) {
	g, err := c.StartGateway(t.Context(), flags...)
	must(t, err)
	return drivers.Options{Addrs: []string{g.Addr}}, drivers.Options{Addrs: []string{g.ClusterAddr}, Cluster: true}
}

// speaksRESP3 lists the clients that offer a choice of protocol.
var speaksRESP3 = []string{"go-redis", "rueidis", "ioredis", "node-redis", "redis-py", "jedis"}

// A caller checks one client's replies, on keys of its own.
type caller struct {
	t      *testing.T
	client drivers.Client
	name   string
}

// do makes a request that is written as a command, with @ in front of each key. A hang fails the test.
func (c caller) do(kind drivers.Kind, command string) (string, error) {
	c.t.Helper()
	words := strings.Split(command, " ")
	r := drivers.Request{Kind: kind, Name: words[0]}
	for _, word := range words[1:] {
		if key := strings.Replace(word, "@", c.name+"/", 1); key != word && len(r.Args) == 0 {
			r.Keys = append(r.Keys, key)
		} else {
			r.Args = append(r.Args, key)
		}
	}
	ctx := patiently(c.t)
	reply, err := c.client.Do(ctx, r)
	if ctx.Err() != nil {
		c.t.Errorf("%s: %s %s hung", c.name, kind, command)
	}
	return strings.Join(reply, ","), err
}

func (c caller) want(kind drivers.Kind, command, want string) {
	c.t.Helper()
	if got, err := c.do(kind, command); got != want || err != nil {
		c.t.Errorf("%s: %s %s gave %q, %v; want %q", c.name, kind, command, got, err, want)
	}
}

// refused wants an error that matches a pattern, in any case.
func (c caller) refused(kind drivers.Kind, command, pattern string) {
	c.t.Helper()
	if got, err := c.do(kind, command); err == nil || !regexp.MustCompile("(?i)"+pattern).MatchString(err.Error()) {
		c.t.Errorf("%s: %s %s gave %q, %v; want an error like %q", c.name, kind, command, got, err, pattern)
	}
}

// eachClient runs a test with every client, on both of a gateway's ports, in each protocol that it has.
func eachClient(t *testing.T, ports []drivers.Options, test func(caller, drivers.Options)) {
	for _, o := range ports {
		for _, name := range drivers.Names {
			protocols := []int{0}
			if slices.Contains(speaksRESP3, name) {
				protocols = []int{2, 3}
			}
			for _, o.Protocol = range protocols {
				t.Run(fmt.Sprintf("%s,cluster=%t,RESP%d", name, o.Cluster, max(o.Protocol, 2)), func(t *testing.T) {
					test(caller{t, connect(t, name, o), t.Name()}, o)
				})
			}
		}
	}
}

func TestEveryClientThroughTheGateway(t *testing.T) {
	plain, cluster := startGateway(t, testcluster.New(t, testcluster.Options{Partitions: 16}))
	eachClient(t, []drivers.Options{plain, cluster}, func(c caller, o drivers.Options) {
		c.want(drivers.Command, "GET @{a}1", "")
		c.want(drivers.Command, "INCR @{a}1", "1")
		c.want(drivers.Pipeline, "INCR @{a}1 @{a}2", "2,1")
		c.want(drivers.Transaction, "INCR @{a}1 @{a}2", "3,2")
		c.want(drivers.Script, "INCR @{a}1 @{a}2", "4,3")
		c.want(drivers.Watch, " @{a}1", "5")
		c.want(drivers.Watch, "INCR @{a}1", "")
		c.want(drivers.Watch, " @{a}1", "7")

		// A refusal leaves nothing behind, in the data or on the connection.
		c.want(drivers.Command, "SET @{d} word", "OK")
		c.refused(drivers.Command, "INCR @{d}", "not an integer|returned false")
		c.want(drivers.Command, "GET @{a}2", "3")
		c.want(drivers.Pipeline, "INCR @{b} @{c}", "1,1")

		if !o.Cluster { // Cluster clients split these or refuse them, each in its own way.
			c.want(drivers.Transaction, "INCR @{b} @{c}", "2,2")
			c.want(drivers.Script, "INCR @{b} @{c}", "3,3")
			c.want(drivers.Command, "RENAME @{a}2 @{b}", "OK")
			c.want(drivers.Command, "GET @{b}", "3")
			c.want(drivers.Command, "MSET @{b} x @{c} y @{e} z", "OK")
			c.want(drivers.Command, "MGET @{e} @{f} @{b} @{c} @{e}", "z,,x,y,z")
			c.want(drivers.Command, "EXISTS @{e} @{f} @{b}", "2")
			c.want(drivers.Command, "DEL @{b} @{c} @{f}", "2")
			c.want(drivers.Command, "UNLINK @{b} @{d} @{e}", "2")
		}
	})
}

func TestEveryClientLogsInThroughTheGateway(t *testing.T) {
	users := filepath.Join(t.TempDir(), "users")
	must(t, os.WriteFile(users, []byte("shop data hush-shop\nops all hush-ops\n"), 0o600))
	flags := []string{"--users-file", users}
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4, Flags: flags, Login: client.Options{User: "ops", Password: "hush-ops"}})
	plain, cluster := startGateway(t, c, flags...)
	plain.User, plain.Password = "shop", "hush-shop"
	cluster.User, cluster.Password = plain.User, plain.Password
	eachClient(t, []drivers.Options{plain, cluster}, func(c caller, o drivers.Options) {
		c.want(drivers.Script, "INCR @visits", "1")
		if !o.Cluster { // Cluster clients each have their own way to address every node.
			c.refused(drivers.Command, "FLUSHALL", "NOPERM|permission")
		}
		c.want(drivers.Command, "GET @visits", "1")
	})
}

func TestCommandLineToolsThroughTheGateway(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Partitions: 64})
	plain, _ := startGateway(t, c)
	addr := plain.Addrs[0]
	runBenchmark(t, addr)
	var stored int
	for _, node := range c.Addrs() {
		keys, _ := strconv.Atoi(runTool(t, node, "valkey-cli", "DBSIZE"))
		stored += keys
	}
	scanned := slices.Compact(slices.Sorted(strings.FieldsSeq(runTool(t, addr, "valkey-cli", "--scan"))))
	if size := runTool(t, addr, "valkey-cli", "DBSIZE"); stored < 1000 || len(scanned) != stored || size != strconv.Itoa(stored) {
		t.Errorf("the nodes hold %d keys, --scan finds %d, and DBSIZE says %s", stored, len(scanned), size)
	}
	if out := runTool(t, addr, "valkey-cli", "--bigkeys"); !strings.Contains(out, fmt.Sprintf("Sampled %d keys", stored)) {
		t.Errorf("--bigkeys printed:\n%s", out)
	}
}
