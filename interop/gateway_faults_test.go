//go:build interop

package interop

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/interop/drivers"
)

var (
	passes = flag.Int("passes", 1, "how many clusters to put through every fault")
	direct = flag.Bool("direct", false, "leave the gateway out of the test of faults, to see what it prevents")
)

// A fault strikes a cluster. It calls carryOn wherever every caller should get its work done.
type fault struct {
	name   string
	strike func(t *testing.T, c *testcluster.Cluster, victim *testcluster.Node, carryOn func())
}

var faults = []fault{
	{"kill", func(t *testing.T, _ *testcluster.Cluster, victim *testcluster.Node, carryOn func()) {
		victim.Kill()
		carryOn()
		must(t, victim.Restart(t.Context()))
	}},
	{"freeze", func(_ *testing.T, _ *testcluster.Cluster, victim *testcluster.Node, carryOn func()) {
		victim.Freeze()
		carryOn()
		victim.Thaw()
	}},
	{"cut", func(t *testing.T, c *testcluster.Cluster, victim *testcluster.Node, carryOn func()) {
		heal, err := c.Isolate(victim)
		must(t, err)
		carryOn()
		heal()
	}},
	{"rolling restart", func(t *testing.T, c *testcluster.Cluster, _ *testcluster.Node, _ func()) {
		for _, n := range c.Nodes() {
			must(t, n.Terminate())
			must(t, n.Restart(t.Context()))
			must(t, c.WaitHealthy(t.Context()))
		}
	}},
}

// work is a crowd with a verdict on what it saw.
type work interface {
	Mark(rounds int) func(context.Context) error
	Stop(context.Context) error
}

// An application starts work, on keys with a prefix if it lets us choose.
type application func(prefix string) work

func TestNoApplicationNoticesAFault(t *testing.T) {
	for range *passes {
		t.Run("pass", func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Partitions: 64, Wired: true})
			applications := startApplications(t, c)
			// Each fault has a victim of its own, since a node that keeps failing is readmitted ever more slowly.
			for i, victim := range rand.Perm(len(faults)) {
				t.Run(faults[i].name, func(t *testing.T) { workThrough(t, c, faults[i], c.Node(victim), applications) })
			}
		})
	}
}

// startApplications connects every client and shop, all on default options.
func startApplications(t *testing.T, c *testcluster.Cluster) map[string]application {
	all := map[string]application{}
	addClients := func(suffix string, o drivers.Options) {
		for _, name := range drivers.Names {
			client := connect(t, name, o)
			all[name+suffix] = func(prefix string) work { return drivers.Count(client, prefix) }
		}
	}
	addShop := func(name string, s shop) { all[name] = func(string) work { return s.browse() } }
	if *direct {
		addClients(" cluster", drivers.Options{Addrs: c.Addrs(), Cluster: true})
		addShop("Express", startExpress(t, c.Addrs()...))
		return all
	}
	plain, cluster := startGateway(t, c)
	addClients("", plain)
	addClients(" cluster", cluster)
	express := startExpress(t, plain.Addrs[0])
	addShop("Express", express)
	addShop("Django", startDjango(t, plain.Addrs[0]))
	for _, adapter := range adapters {
		all["socket.io "+adapter] = startChat(t, adapter, plain.Addrs[0]).chat
	}
	all["rate-limiter-flexible"] = express.spendQuotas
	goRedis := redis.NewClient(&redis.Options{Addr: plain.Addrs[0]})
	t.Cleanup(func() { goRedis.Close() })
	all["redis_rate"] = func(prefix string) work { return spendRates(goRedis, prefix) }
	all["redsync"] = func(prefix string) work { return takeLocks(goRedis, prefix) }
	return all
}

func workThrough(t *testing.T, c *testcluster.Cluster, f fault, victim *testcluster.Node, applications map[string]application) {
	running := map[string]work{}
	for name, start := range applications {
		running[name] = start(f.name + "/" + name)
	}
	defer stopAll(t, running)
	carryOn := func(when string) { awaitRounds(t, running, drivers.Lanes, when) }
	carryOn("at first")
	must(t, servesALane(t.Context(), c, victim))
	f.strike(t, c, victim, func() { carryOn("while " + victim.Name + " was out") })
	must(t, c.WaitSettled(t.Context()))
	carryOn("once the cluster had settled")
}

// awaitRounds waits until every caller has done some more rounds.
func awaitRounds(t *testing.T, running map[string]work, rounds int, when string) {
	ctx, waits := patiently(t), map[string]func(context.Context) error{}
	for name, w := range running {
		waits[name] = w.Mark(rounds)
	}
	for name, wait := range waits {
		if err := wait(ctx); err != nil {
			t.Errorf("%s, %s: %v", name, when, err)
		}
	}
}

// stopAll ends the work, and reports whatever went wrong in it.
func stopAll(t *testing.T, running map[string]work) {
	ctx := patiently(t)
	var group sync.WaitGroup
	for name, w := range running {
		group.Go(func() { // or each one's checks would compete with the load of those behind it, on their time
			if err := w.Stop(ctx); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if tally, ok := w.(*drivers.Tally); ok {
				t.Logf("%s took %d tickets", name, tally.Tickets())
			}
		})
	}
	group.Wait()
}

// servesALane makes sure that a fault of the node will be in the callers' way.
func servesALane(ctx context.Context, c *testcluster.Cluster, n *testcluster.Node) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	for lane := range drivers.Lanes {
		if wire.PartitionOf(status, drivers.Tag(lane)).Active == n.Name {
			return nil
		}
	}
	return fmt.Errorf("%s serves none of the keys", n.Name)
}

// A client that timed out first, or took the gateway's error for a passing one, would send its write again.
func TestNoClientResendsInAnOutage(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4})
	plain, cluster := startGateway(t, c)
	var callers []caller
	for _, o := range []drivers.Options{plain, cluster} {
		for _, name := range drivers.Names {
			callers = append(callers, caller{t, connect(t, name, o), fmt.Sprintf("%s,cluster=%t", name, o.Cluster)})
		}
	}
	each := func(do func(caller)) {
		var group sync.WaitGroup
		for _, caller := range callers {
			group.Go(func() { do(caller) })
		}
		group.Wait()
	}
	each(func(c caller) { c.want(drivers.Command, "INCR @count", "1") })
	c.Node(0).Freeze()
	each(func(c caller) { c.refused(drivers.Command, "INCR @count", "UNKNOWN|UNAVAILABLE|returned false") })
	c.Node(0).Thaw()
	must(t, c.WaitSettled(t.Context()))
	each(func(c caller) {
		if count, err := c.do(drivers.Command, "INCR @count"); count != "2" && count != "3" || err != nil {
			c.t.Errorf("%s: after one write in doubt, a second that is sure gave %q, %v", c.name, count, err)
		}
	})
}
