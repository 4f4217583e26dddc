//go:build interop

package interop

import (
	"context"
	"fmt"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/valkey"
	"example.com/baton/interop/drivers"
)

type program struct{ name, program, folder, file string }

// singleServer lists software that was written for one Redis server, and the programs that drive it. Each gets the next
// database from 1 up, and is told nothing but that database's URL.
var singleServer = []program{
	{"Django", "python3", "python", "cache.py"},
	{"Celery", "python3", "python", "jobs.py"},
	{"Keyv", "node", "js", "keyv.js"},
	{"redlock", "node", "js", "redlock.js"},
	{"Bull", "node", "js", "bull.js"},
	{"Sidekiq", "ruby", "ruby", "jobs.rb"},
}

// runSingleServer has them all work without a pause while during runs. Each round is on new keys, of several slots.
func runSingleServer(t *testing.T, programs []program, addr string, during func(carryOn func(when string))) {
	must(t, installJS())
	running := map[string]work{}
	for i, a := range programs {
		client, err := drivers.Launch(drivers.Options{Addrs: []string{fmt.Sprint(addr, "/", i+1)}}, a.program, drivers.Path(a.folder, a.file))
		must(t, err)
		t.Cleanup(client.Close)
		running[a.name] = drivers.Gather(func(caller, number int) error {
			key := fmt.Sprint(caller, "/", number)
			_, err := client.Do(context.Background(), drivers.Request{Keys: []string{key + "a", key + "b", key + "c"}})
			return err
		})
	}
	defer stopAll(t, running)
	carryOn := func(when string) { awaitRounds(t, running, 3, when) }
	carryOn("at first")
	during(carryOn)
}

// This shows that the programs ask for nothing that only Baton does.
func TestSingleServerApplicationsWorkOnValkey(t *testing.T) {
	runSingleServer(t, singleServer, valkey.New(t).Addr, func(func(string)) {})
}

func TestSingleServerApplicationsMoveInByTheirURL(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Partitions: 16})
	plain, _ := startGateway(t, c)
	seats := wire.Dial(t, plain.Addrs[0], 2)
	seats.Want("+OK", "SET", "seat", "sold")
	runSingleServer(t, singleServer, plain.Addrs[0], func(carryOn func(string)) {
		// Nodes are killed one after another, until every database has lost its active.
		for struck := map[int]bool{}; len(struck) < len(singleServer) && !t.Failed(); {
			victim := nextVictim(t, c, len(singleServer), struck)
			victim.Kill()
			carryOn("while " + victim.Name + " was out")
			must(t, victim.Restart(t.Context()))
		}
		must(t, c.WaitSettled(t.Context()))
		carryOn("once the cluster had settled")
	})
	seats.Want(`*[$"seat"]`, "KEYS", "*")
}

// nextVictim returns the active of a database that has not been struck, and notes all the databases that it serves.
func nextVictim(t *testing.T, c *testcluster.Cluster, databases int, struck map[int]bool) (victim *testcluster.Node) {
	must(t, c.WaitSettled(t.Context()))
	status, err := c.Status(t.Context())
	must(t, err)
	if len(status.Databases) != databases {
		t.Fatalf("%d databases are in use", len(status.Databases))
	}
	for _, d := range status.Databases {
		if victim == nil && !struck[d.Number] {
			victim = c.Named(d.Partition.Active)
		}
		if victim != nil && d.Partition.Active == victim.Name {
			struck[d.Number] = true
		}
	}
	return victim
}
