package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/simhost"
)

// A backup is the blocks of each partition's snapshot.
type backup struct {
	history string
	blocks  [partitions][]string
}

// atActive runs a partition's commands on whichever node does not refuse the first.
func (w *world) atActive(first []string, rest func(reply string, ask func(...string) string)) {
	for i, began := 0, w.Now(); w.Now() < began+time.Minute; i++ {
		c := w.dialFrom(w.clients, fmt.Sprint("n", i%len(w.nodes), ":7000"))
		refused := false
		ask := func(words ...string) string {
			var out resp.Writer
			out.Strings(words...)
			reply := c.raw(string(out.Buf)).next()
			refused = strings.HasPrefix(reply.String(), "-")
			return reply.Text
		}
		if reply := ask(first...); !refused {
			if rest(reply, ask); refused {
				w.t.Fatalf("the transfer that began with %.40q was refused", first)
			}
			return
		}
		w.pass(20 * ms)
	}
	w.t.Fatalf("no node takes %.40q", first)
}

func (w *world) backUp() (b backup) {
	b.history = w.settle().History
	for p := range b.blocks {
		w.atActive([]string{"BATON", "BACKUP", fmt.Sprint(p), "START", fmt.Sprint(blockfile.Version)}, func(block string, ask func(...string) string) {
			for ; block != ""; block = ask("BATON", "BACKUP", fmt.Sprint(p), "NEXT") {
				b.blocks[p] = append(b.blocks[p], block)
			}
		})
	}
	return b
}

func (w *world) wipe() {
	for _, m := range w.machines {
		m.Process().Kill()
		m.Disk().Wipe()
	}
}

// restore replaces the cluster, at the same addresses, and gives the gateway the time to go over.
func (w *world) restore(b backup) {
	w.wipe()
	for i := range w.nodes {
		w.start(i)
	}
	w.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{
		Nodes: 3, Partitions: partitions, Copies: 3, MinCopies: 2, History: b.history, Backup: "1", Epoch: 100,
	}})
	for p, blocks := range b.blocks {
		w.atActive([]string{"BATON", "LOAD", fmt.Sprint(p), "START", blocks[0]}, func(_ string, ask func(...string) string) {
			for _, block := range blocks[1:] {
				ask("BATON", "LOAD", fmt.Sprint(p), "NEXT", block)
			}
			ask("BATON", "LOAD", fmt.Sprint(p), "END")
		})
	}
	w.settle()
	w.pass(6 * time.Second)
}

func (w *world) readiness() (err error) {
	done := false
	w.front.Process().Go(func() { err, done = w.Ready(), true })
	w.await(func() bool { return done })
	return err
}

// stranger starts another cluster, of one node, at this machine's address.
func (w *world) stranger(m *simhost.Machine) {
	other := &world{World: w.World, t: w.t, config: w.config, machines: []*simhost.Machine{m}, nodes: w.nodes[:1:1], alone: true}
	kept := w.nodes[0]
	other.start(0)
	other.ask(admin.Request{Op: admin.OpInit, Init: &admin.Init{Nodes: 1, Partitions: partitions, Copies: 1, MinCopies: 1}})
	other.settle()
	w.nodes[0] = kept
}

// restartGateway gives the world a new gateway, with these seeds.
func (w *world) restartGateway(seeds ...string) {
	w.front.Process().Kill()
	p := w.front.Boot()
	w.config.Nodes = seeds
	w.Gateway = must(gateway.Start(p, w.config, must(p.Listen(plainAddr)), nil))
	w.pass(time.Second)
}

func TestARestoreAtTheSameAddressesIsFollowed(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	b := w.backUp()
	c.says("INCR a", ":2")
	w.restartAll() // which raises the map's version
	w.settle()
	w.restore(b)
	c.says("INCR a", ":2", "MSET b 1 c 1 d 1 e 1", "+OK", "DBSIZE", ":5")
}

func TestANewClusterAtTheSameAddressesIsRefused(t *testing.T) {
	for _, count := range []int{partitions, partitions / 2} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w := newWorld(t, gateway.Config{})
			c := w.dial().says("INCR a", ":1")
			w.wipe()
			w.found(count)
			w.pass(10 * time.Second)
			lost := w.Stats().LinksLost
			c.says("GET a", "-UNAVAILABLE…").says("SET b 1", "-UNAVAILABLE…")
			if err := w.readiness(); err == nil || !strings.Contains(err.Error(), "another cluster") || w.Stats().LinksLost != lost {
				t.Errorf("the readiness is %v, and %d links broke", err, w.Stats().LinksLost-lost)
			}
			w.restartGateway(w.config.Nodes...)
			w.dial().says("DBSIZE", ":0", "INCR a", ":1")
		})
	}
}

func TestAGatewayThatIsGivenItsClusterStartsWithNoOther(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET seat ada", "+OK")
	status, b, seeds := w.settle(), w.backUp(), w.config.Nodes
	w.stranger(w.NewMachine("retired"))
	w.config.Cluster = status.Cluster
	w.restartGateway(append(seeds, "retired:7000")...)
	w.dial().says("GET seat", `$"ada"`)

	w.wipe()
	w.found(partitions)
	w.config.Cluster = status.History
	w.restartGateway(seeds...)
	w.dial().says("GET seat", "-UNAVAILABLE The gateway has no map of the cluster: n…")
	if err := w.readiness(); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("the readiness is %v", err)
	}

	w.restore(b)
	w.dial().says("GET seat", `$"ada"`)
}

func TestAnotherClusterAtASeedIsNotUsedWhileTheOwnIsDown(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.restartGateway(append(w.config.Nodes, "retired:7000")...)
	c := w.dial().says("SET a 1", "+OK")
	w.stranger(w.NewMachine("retired"))
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.pass(10 * time.Second)
	c.says("GET a", "-UNAVAILABLE…")
	for i := range w.machines {
		w.start(i)
	}
	w.settle()
	w.pass(time.Second)
	c.says("GET a", `$"1"`)
}

func TestSeedsOfTwoClustersAreAnErrorUntilOneGoes(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET a 1", "+OK")
	other := w.NewMachine("retired")
	w.stranger(other)
	w.restartGateway(append(w.config.Nodes, "retired:7000")...)
	c := w.dial().says("GET a", "-UNAVAILABLE The gateway has no map of the cluster: the addresses are of different clusters…")
	other.Process().Kill()
	w.pass(5 * time.Second)
	c.says("GET a", `$"1"`)
}

func TestANewUserFindsTheClusterWithoutTheSeeds(t *testing.T) {
	w := newWorld(t, gateway.Config{Users: shop()})
	w.restartGateway("n2:7000")
	w.dial().says("AUTH shop pohs", "+OK", "SET a 1", "+OK")
	w.machines[2].Process().Kill()
	w.pass(3 * time.Second)
	w.dial().says("AUTH root toor", "+OK", "GET a", `$"1"`)
}

func TestSeedsThatHaveDisagreedNeedAMajority(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.dial().says("SET a 1", "+OK")
	w.stranger(w.NewMachine("retired"))
	w.restartGateway(append(w.config.Nodes, "retired:7000")...)
	c := w.dial().says("GET a", "-UNAVAILABLE…")
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.pass(10 * time.Second)
	c.says("GET a", "-UNAVAILABLE…")
}

func TestARestoreIsFollowedThoughNoClientStays(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	b, users := w.backUp(), must(auth.ParseUsers("default all pw"))
	w.config.Users = func() auth.Users { return users } // so the gateway has links only for its clients
	w.restartGateway(w.config.Nodes...)
	w.config.Users = nil
	visit := func(reply string) {
		w.dial().says("AUTH pw", "+OK", "GET a", reply).Close()
		w.pass(8 * time.Second)
	}
	visit("_")
	w.restore(b)
	visit("-UNAVAILABLE…")
	visit("_")
}
