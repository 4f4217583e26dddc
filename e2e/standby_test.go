package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/testcluster"
)

var standbySeeds = flag.Uint64("standby-seeds", 1, "how many storms in two regions to run")

// regions is a cluster, and the empty nodes of its standby.
type regions struct {
	t          *testing.T
	east, west operator
}

func newRegions(t *testing.T, options testcluster.Options) *regions {
	east := operate(t, testcluster.New(t, options))
	options.NoInit = true
	return &regions{t, east, operate(t, testcluster.New(t, options))}
}

func peerFlag(o operator) string { return "--peer=" + strings.Join(o.cluster.Addrs(), ",") }

// ship starts a shipper, and returns a function that kills it.
func (r *regions) ship(own, peer operator) (kill func()) {
	dir := r.t.TempDir()
	p := succeeds(local.Start(own.cluster.Command(context.Background(), "standby", peerFlag(peer)), dir))(r.t)
	kill = sync.OnceFunc(func() {
		if !p.Running() {
			r.t.Errorf("a shipper has ended: %v", p.Wait())
		}
		p.Signal(syscall.SIGKILL)
		<-p.Exited()
	})
	r.t.Cleanup(func() {
		if kill(); r.t.Failed() {
			r.t.Logf("a shipper:\n%s", local.LogTail(dir, 60))
		}
	})
	return kill
}

// awaitMark returns once a standby has everything up to now.
func awaitMark(standby operator) {
	standby.t.Helper()
	now := time.Now()
	standby.await("the standby has caught up", func(s *admin.Status) bool { return s.Part().Mode == admin.Standby && s.Reign.Mark.After(now) })
}

func through(t *testing.T, g *testcluster.Gateway, database int) *redis.Client {
	app := redis.NewClient(&redis.Options{Addr: g.Addr, DB: database, PoolSize: 32, MaxRetries: -1, ReadTimeout: 20 * time.Second})
	t.Cleanup(func() { _ = app.Close() })
	return app
}

// A buyer makes one sale after another, each a transaction over three slots.
type buyer struct {
	name   string
	soldAt []time.Time // when each was acknowledged
}

func (b *buyer) keys(sale int) []string {
	return []string{fmt.Sprint("seat:", b.name, ":", sale), fmt.Sprint("order:", b.name, ":", sale)}
}

func (b *buyer) buy(ctx context.Context, app *redis.Client) {
	for ctx.Err() == nil {
		sale := len(b.soldAt) + 1
		_, err := app.TxPipelined(ctx, func(tx redis.Pipeliner) error {
			for _, key := range b.keys(sale) {
				tx.Set(ctx, key, "sold", 0)
			}
			return tx.Set(ctx, "sales:"+b.name, sale, 0).Err()
		})
		if err == nil {
			b.soldAt = append(b.soldAt, time.Now())
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// kept returns how many of its sales a cluster has. They must be the first, each whole, and all that came before the mark.
func (b *buyer) kept(t *testing.T, app *redis.Client, mark time.Time) int {
	ctx := t.Context()
	kept, _ := strconv.Atoi(app.Get(ctx, "sales:"+b.name).Val())
	if kept < len(b.soldAt) && b.soldAt[kept].Before(mark.Add(-20*time.Millisecond)) { // by which the nodes' clocks may be off
		t.Errorf("%s has lost sale %d, which was acknowledged %s before the mark", b.name, kept+1, mark.Sub(b.soldAt[kept]))
	}
	found := succeeds(app.Pipelined(ctx, func(p redis.Pipeliner) error {
		for sale := range len(b.soldAt) + 1 {
			for _, key := range b.keys(sale + 1) {
				p.Exists(ctx, key)
			}
		}
		return nil
	}))(t)
	for i, exists := range found {
		if sale := i/2 + 1; (exists.(*redis.IntCmd).Val() == 1) != (sale <= kept) {
			t.Fatalf("%s has %d sales, but %v", b.name, kept, exists)
		}
	}
	return kept
}

// strike does one thing to a region, and undoes it.
func strike(o operator, random *rand.Rand) {
	nodes := o.cluster.Nodes()
	n, fault := nodes[random.IntN(len(nodes))], random.IntN(5)
	pause := func() { time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond) }
	switch fault {
	case 0:
		n.Freeze()
		pause()
		n.Thaw()
		nodes = nil
	case 1:
		testcluster.KillAtOnce(nodes...)
	case 2:
		o.must(n.Terminate())
		nodes = []*testcluster.Node{n}
	default:
		n.Kill()
		nodes = []*testcluster.Node{n}
	}
	pause()
	for _, n := range nodes {
		o.must(n.Restart(o.ctx))
	}
}

func TestAPromotionKeepsEveryTransactionWholeThroughFaultsInBothRegions(t *testing.T) {
	for seed := range *standbySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { standbyStorm(t, rand.New(rand.NewPCG(seed, 74))) })
	}
}

func standbyStorm(t *testing.T, random *rand.Rand) {
	r := newRegions(t, testcluster.Options{Partitions: 16})
	east, west := r.east, r.west
	gateway := succeeds(east.cluster.StartGateway(east.ctx, peerFlag(west)))(t)
	app := through(t, gateway, 0)
	selling, stop := context.WithCancel(t.Context())
	defer stop()
	var buying sync.WaitGroup
	buyers := make([]*buyer, 8)
	for i := range buyers {
		buyers[i] = &buyer{name: fmt.Sprint("buyer", i)}
		buying.Go(func() { buyers[i].buy(selling, app) })
	}

	shippers := []func(){r.ship(east, west), r.ship(east, west)}
	for range 8 {
		time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		if i := random.IntN(3); i < len(shippers) {
			shippers[i]()
			shippers[i] = r.ship(east, west)
		}
		strike([]operator{east, west, west}[random.IntN(3)], random)
	}
	east.must(west.cluster.WaitSettled(west.ctx))
	awaitMark(west)
	east.must(west.cluster.Node(random.IntN(4)).Wipe())
	for _, n := range west.cluster.Nodes() {
		if !n.Up() {
			west.must(n.Restart(west.ctx))
		}
	}
	west.must(west.cluster.WaitHealthy(west.ctx))
	strike(west, random)

	// The region is lost at any step of a shipper, with writes on their way.
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	testcluster.KillAtOnce(east.cluster.Nodes()...)
	stop()
	gateway.Kill()
	buying.Wait()
	for _, kill := range shippers {
		kill()
	}
	victim := west.cluster.Node(random.IntN(4))
	defer time.AfterFunc(time.Duration(random.IntN(60))*time.Millisecond, victim.Kill).Stop()
	soon(t, "a promotion", func() bool { _, err := west.cluster.RunCLI(west.ctx, "promote"); return err == nil })
	mark := west.status().Reign.Mark
	time.Sleep(60 * time.Millisecond)
	west.bounceAll()

	west.must(gateway.Restart(west.ctx))
	soon(t, "the gateway to find the new primary", func() bool { return app.Set(west.ctx, "after", "promotion", 0).Err() == nil })
	kept, total := map[*buyer]int{}, 0
	for _, b := range buyers {
		kept[b] = b.kept(t, app, mark)
		total += kept[b]
	}
	if total == 0 {
		t.Fatal("nothing was sold")
	}

	// The former primary comes back, is fenced, and has exactly the rest.
	r.ship(west, east)
	for _, n := range east.cluster.Nodes() {
		east.must(n.Restart(east.ctx))
	}
	east.await("it is fenced", func(s *admin.Status) bool { return s.Complete && s.Part().Mode == admin.Fenced })
	lost := map[string]bool{}
	for _, line := range printedLines(t, east.cli("lost", peerFlag(west))) {
		lost[line.Key] = true
	}
	for _, b := range buyers {
		for sale := 1; sale <= len(b.soldAt)+1; sale++ {
			keys, inDoubt := b.keys(sale), sale > len(b.soldAt) && sale > kept[b]
			if lost[keys[0]] != lost[keys[1]] || !inDoubt && lost[keys[0]] != (sale > kept[b]) {
				t.Fatalf("%s kept %d sales of %d, but whether the keys of sale %d are listed is %v and %v", b.name, kept[b], len(b.soldAt), sale, lost[keys[0]], lost[keys[1]])
			}
		}
	}
	t.Logf("%d sales were kept, and %d keys are listed as lost", total, len(lost))
}

func TestAShopMovesToItsStandbyAndBack(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 3, Partitions: 8})
	east, west, ctx := r.east, r.west, t.Context()
	gateway := succeeds(east.cluster.StartGateway(ctx, peerFlag(west)))(t)
	app, sessions := through(t, gateway, 0), through(t, gateway, 3)
	large := strings.Repeat("x", 16<<20)
	east.must(app.Set(ctx, "before", large, 0).Err())
	east.refuses("is no standby", "promote")
	r.ship(east, west)
	r.ship(east, west)
	r.ship(west, east)
	awaitMark(west)

	followed := t.TempDir()
	follower := succeeds(local.Start(east.cluster.Command(ctx, "follow", "--json", "--name=audit", "--from=now", "--prefix=sale", peerFlag(west)), followed))(t)
	defer func() { _ = follower.Terminate() }()
	east.await("the consumer has joined", func(s *admin.Status) bool { return len(s.Consumers) == 2 })
	sells := func(sale string) {
		t.Helper()
		soon(t, sale, func() bool { return app.Set(ctx, sale, "sold", 0).Err() == nil })
		soon(t, "the consumer to see "+sale, func() bool { return strings.Contains(string(local.LogTail(followed, 100)), `"`+sale+`"`) })
	}
	sells("sale:east")
	east.must(app.Set(ctx, "after", large, 0).Err())
	east.must(sessions.Set(ctx, "session", "ada", 0).Err())
	east.cli("limit", "3", "64MiB")
	heldAt := time.Now()
	east.must(app.Set(ctx, "hold", "ada", time.Minute).Err())
	awaitMark(west)

	saying(t, appOf(t, west.cluster).Set(ctx, "early", "bird", 0).Err(), "its mode is standby")
	west.must(west.cluster.WaitSettled(ctx))
	west.says(`standby: .* its mark is`, "status")
	east.says(`baton-archive:standby +\S+ ago`, "status")
	west.cli("move", "0", west.status().Partitions[0].Replicas[0])
	term := west.status().Reign.Term
	west.says(`(?s)are given up.*nothing has changed`, "promote", "--dry-run")
	if now := west.status().Reign; now.Mode != admin.Standby || now.Term != term {
		t.Fatalf("a dry run has led to %+v", now)
	}

	// The primary still runs, so it is fenced, and its clients leave it.
	west.says("every partition serves", "promote")
	west.says("promoted already", "promote")
	east.await("it is fenced", func(s *admin.Status) bool { return s.Part().Mode == admin.Fenced })
	sells("sale:west")
	saying(t, appOf(t, east.cluster).Get(ctx, "hold").Err(), "its mode is fenced")
	east.refuses("is no standby", "promote")
	if left, owed := app.PTTL(ctx, "hold").Val(), time.Minute-time.Since(heldAt); left < owed || left > owed+10*time.Second {
		t.Errorf("the hold has %s left, and is owed %s", left, owed)
	}
	if s := west.status(); s.Databases[0].MemoryLimit != 64<<20 || len(s.Archives) != 0 {
		t.Errorf("the new primary has databases %+v and archives %+v", s.Databases, s.Archives)
	}
	if lost := east.cli("lost", peerFlag(west)); strings.Contains(lost, "sale:east") {
		t.Errorf("listed as lost: %s", lost)
	}

	testcluster.KillAtOnce(east.cluster.Nodes()...)
	for _, n := range east.cluster.Nodes() {
		east.must(n.Wipe())
		east.must(n.Restart(ctx))
	}
	awaitMark(east)
	east.says("every partition serves", "promote")
	west.await("it is fenced", func(s *admin.Status) bool { return s.Part().Mode == admin.Fenced })
	sells("sale:home")
	for key, want := range map[string]string{"before": large, "after": large, "sale:east": "sold", "sale:west": "sold", "hold": "ada"} {
		if got, err := app.Get(ctx, key).Result(); got != want {
			t.Errorf("%s is %.20q: %v", key, got, err)
		}
	}
	if got, err := sessions.Get(ctx, "session").Result(); got != "ada" {
		t.Errorf("the session is %q: %v", got, err)
	}
}

func TestAShipperRefusesAPeerThatCannotStandBy(t *testing.T) {
	small := testcluster.Options{Nodes: 1, Partitions: 4}
	with := func(change func(*testcluster.Options)) operator {
		options := small
		change(&options)
		return operate(t, testcluster.New(t, options))
	}
	east := with(func(*testcluster.Options) {})
	east.refuses("give --peer", "standby")
	east.refuses("the same cluster", "standby", peerFlag(east))
	east.refuses("has 8 partitions and not 4", "standby", peerFlag(with(func(o *testcluster.Options) { o.Partitions = 8 })))
	other := with(func(o *testcluster.Options) { o.Level = 4 })
	east.refuses("holds other data", "standby", peerFlag(other))
	east.refuses("holds other data", "lost", peerFlag(other))
	other.refuses("needs format level 5", "standby", peerFlag(east))

	users := filepath.Join(t.TempDir(), "users")
	east.must(os.WriteFile(users, []byte("auditor read another-secret\n"), 0o600))
	locked := func(o *testcluster.Options) { o.Env, o.Login.Password = []string{"BATON_PASSWORD=secret"}, "secret" }
	stricter := with(func(o *testcluster.Options) {
		locked(o)
		o.NoInit, o.Flags = true, []string{"--users-file", users}
	})
	with(locked).refuses("other users, rights or passwords, so give it the primary's: auditor", "standby", peerFlag(stricter))
}

func TestAStandbyThatHasMissedTooMuchLoadsAgain(t *testing.T) {
	for missed, limit := range map[string]string{"more than fits in memory": "--memory-limit=64MiB", "history that is gone": "--history-budget=1MiB"} {
		t.Run(missed, func(t *testing.T) {
			r := newRegions(t, testcluster.Options{Nodes: 2, Partitions: 2, Flags: []string{"--journal-size=128MiB", limit}})
			east, west, ctx := r.east, r.west, t.Context()
			kill := r.ship(east, west)
			awaitMark(west)
			if kill(); strings.Contains(limit, "history") {
				east.cli("forget", history.StandbyName) // whose hold outranks the budget
			}
			app, before, term := appOf(t, east.cluster), east.status(), west.status().Reign.Term
			east.must(app.Set(ctx, "seat", "sold", 0).Err())
			for i := 0; i < 100 || strings.Contains(limit, "history") && !trimmedPast(before, east.status()); i++ {
				east.must(app.Set(ctx, fmt.Sprint("filler", i%8), strings.Repeat("x", 1<<20), 0).Err())
			}
			r.ship(east, west)
			if awaitMark(west); west.status().Reign.Term == term {
				t.Fatal("it has not loaded")
			}
			west.must(west.cluster.Node(0).Restart(ctx))
			west.cli("promote")
			if got, err := appOf(t, west.cluster).Get(ctx, "seat").Result(); got != "sold" {
				t.Errorf("the seat is %q: %v", got, err)
			}
		})
	}
}

// trimmedPast reports that some active has given up a change that came after a status.
func trimmedPast(before, now *admin.Status) bool {
	for _, n := range now.Nodes {
		for _, trim := range n.LastTrims {
			for _, last := range trim.Through {
				if now.Partition(last.Partition).Active == n.Name && last.Seq > before.Partition(last.Partition).Seq {
					return true
				}
			}
		}
	}
	return false
}
