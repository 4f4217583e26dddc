package e2e_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/testcluster"
)

func TestARestoreToAMomentKeepsTransactionsWhole(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	w := d.walk()
	least, dir := w.now(), d.backUp()
	goOn := func() {
		from := w.now()[0]
		soon(t, "the walk goes on", func() bool { return w.now()[0] > from+keysEach })
	}
	goOn()
	moment := fmt.Sprint(time.Now().UnixMilli())
	goOn()
	d.must(w.stop())
	wantOneMoment(t, least, dir, "--from", d.Addrs()[0], "--at", moment, "--accept-uneven")
}

func TestABusyMomentIsRefusedAndAWholeOneNamed(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	dir, app := d.backUp(), gatewayApp(t, d.Cluster, 0)
	sell := func(from, to int) {
		for i := from; i < to; i++ {
			d.must(app.Set(d.ctx, fmt.Sprint(i), "sold", 0).Err())
		}
	}
	now := func() time.Time { return succeeds(app.Time(d.ctx).Result())(t) }
	sell(0, 10)
	quiet := now()
	soon(t, "a lull", func() bool { return now().After(quiet.Add(lull)) })
	sell(10, 100)
	busy := now()
	for now().Before(busy.Add(quietAround)) {
		sell(100, 110)
	}
	at := func(moment any, flags ...string) []string {
		return append([]string{"restore", dir, "--from", d.Addrs()[0], "--dry-run", "--at", fmt.Sprint(moment)}, flags...)
	}
	out, err := d.RunCLI(d.ctx, at(busy.UnixMilli())...)
	named := regexp.MustCompile(`moments in a lull before it are: (\S+Z)`).FindStringSubmatch(fmt.Sprint(out, err))
	if err == nil || named == nil {
		t.Fatalf("got %q and %v", out, err)
	}
	d.says("wrote 10 keys", at(named[1])...)
	d.says("by each partition's own clock", at(busy.UnixMilli(), "--accept-uneven")...)
	d.refuses("without its cause", at(busy.UnixMilli())...)
}

func TestARecoveryThatTearsTransactionsAsksFirst(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8})
	d.must(d.walk().stop())
	d.Named(d.status().Partitions[0].Active).Kill()
	d.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	if said := d.cli("recover", "--dry-run"); !strings.Contains(said, "LOST IN") {
		t.Errorf("a dry run lists no torn transaction:\n%s", said)
	}
	d.refuses("--accept-torn", "recover", "--yes")
	t.Log(d.cli("recover", "--yes", "--accept-torn"))
}

// A transfer is a transaction that changes a key in each of two partitions, which have no node in common.
type transfer struct {
	*depot
	home, lender admin.Partition
}

func newTransfer(d *depot) transfer {
	all := d.status().Partitions
	for _, home := range all {
		for _, lender := range all {
			if !slices.ContainsFunc(append(lender.Replicas, lender.Active), func(n string) bool { return n == home.Active || slices.Contains(home.Replicas, n) }) {
				return transfer{d, home, lender}
			}
		}
	}
	d.t.Fatal("all partitions share nodes")
	return transfer{}
}

func (x transfer) key(p admin.Partition) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("account", i); int(x.client.ClusterKeySlot(x.ctx, key).Val())*8/16384 == p.ID {
			return key
		}
	}
}

// through returns a function that runs it at a new gateway.
func (x transfer) through() (*testcluster.Gateway, func() error) {
	g := succeeds(x.StartGateway(x.ctx))(x.t)
	app := redis.NewClient(&redis.Options{Addr: g.Addr, MaxRetries: -1, ReadTimeout: time.Minute})
	x.t.Cleanup(func() { _ = app.Close() })
	keys := []string{x.key(x.home), x.key(x.lender)}
	return g, func() error {
		return app.Eval(x.ctx, "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])", keys).Err()
	}
}

func (d *depot) awaitUp(nodes int) {
	d.await("the others are down", func(s *admin.Status) bool {
		return s.Controller != "" && client.Count(s).Up == nodes && d.Agrees(s)
	})
}

func TestARecoveryNamesATransactionThatAnOldDiskBringsBack(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 5, Copies: 2, MinCopies: 2, Partitions: 8, Flags: []string{"--failure-timeout", "10s"}})
	d.must(d.WaitSettled(d.ctx))
	x := newTransfer(d)
	active, replica, old := d.Named(x.home.Active), d.Named(x.home.Replicas[0]), t.TempDir()+"/old"
	gateway, run := x.through()
	d.must(run())
	replica.Freeze()
	go run() //nolint:errcheck // it is abandoned
	soon(t, "the home has logged it", func() bool { return x.commitsAt(active) == 2 })
	time.Sleep(time.Second) // for the sync, which nothing shows
	testcluster.KillAtOnce(gateway.Node, active, replica)
	d.must(os.Rename(active.Dir, old))
	active.Flags = append(active.Flags, "--join", d.Named(x.lender.Active).Addr)
	d.must(active.Restart(d.ctx))
	d.must(replica.Restart(d.ctx))
	d.must(d.WaitSettled(d.ctx))
	if n := succeeds(d.client.IncrBy(d.ctx, x.key(x.lender), 0).Result())(t); n != 1 {
		t.Fatalf("the transaction was not abandoned: %d", n)
	}
	row := d.status().Partition(x.home.ID)
	testcluster.KillAtOnce(d.Named(row.Active), d.Named(row.Replicas[0]))
	d.must(active.Wipe())
	d.must(os.RemoveAll(active.Dir))
	d.must(os.Rename(old, active.Dir))
	d.must(active.Restart(d.ctx))
	d.awaitUp(4)
	said, err := d.RunCLI(d.ctx, "recover", "--yes")
	if err == nil {
		t.Fatalf("it left the keys at %s and %s, and said:\n%s", d.client.Get(d.ctx, x.key(x.home)), d.client.Get(d.ctx, x.key(x.lender)), said)
	}
	saying(t, err, "--accept-torn")
}

// commitsAt counts those in the home's log at a node, saved or not.
func (x transfer) commitsAt(n *testcluster.Node) int { return len(x.tiesAt(n).Records) }

func (x transfer) tiesAt(n *testcluster.Node) (ties history.Ties) {
	direct := redis.NewClient(&redis.Options{Addr: n.Addr})
	defer direct.Close()
	x.must(blockfile.Decode([]byte(succeeds(direct.Do(x.ctx, "BATON", "BACKUP", x.home.ID, "TIES", 0, 0).Text())(x.t)), &ties))
	return ties
}

func TestARecoveryLooksForTearsAgainAfterItsQuestion(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 4, Copies: 1, MinCopies: 1, Partitions: 8})
	x := newTransfer(d)
	lender := d.Named(x.lender.Active)
	lender.Kill()
	d.awaitUp(3)
	recovery, log := d.Command(d.ctx, "recover"), succeeds(os.Create(t.TempDir()+"/log"))(t)
	defer log.Close()
	said := func() string { return string(succeeds(os.ReadFile(log.Name()))(t)) }
	recovery.Stdout, recovery.Stderr = log, log
	answer := succeeds(recovery.StdinPipe())(t)
	d.must(recovery.Start())
	soon(t, "it asks", func() bool { return strings.Contains(said(), "Type yes") })
	d.must(lender.Restart(d.ctx))
	d.must(d.WaitHealthy(d.ctx))
	_, run := x.through()
	d.must(run())
	lender.Kill()
	d.awaitUp(3)
	succeeds(fmt.Fprintln(answer, "yes"))(t)
	if err := recovery.Wait(); err == nil || !strings.Contains(said(), "--accept-torn") {
		t.Errorf("it left the keys at %s and %s, and said:\n%s", d.client.Get(d.ctx, x.key(x.home)), d.client.Get(d.ctx, x.key(x.lender)), said())
	}
}

func TestARecoveryAsksAboutATearWhoseHistoryIsTrimmed(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8, Flags: []string{"--history-age", "10s", "--journal-size", "128MiB"}})
	x := newTransfer(d)
	home, lender := d.Named(x.home.Active), d.Named(x.lender.Active)
	third := d.status().Partitions[slices.IndexFunc(d.status().Partitions, func(p admin.Partition) bool { return p.Active != x.home.Active && p.Active != x.lender.Active })]
	d.must(d.client.Incr(d.ctx, x.key(third)).Err())
	_, run := x.through()
	d.must(run())
	soon(t, "the commit and the return are trimmed", func() bool { return x.commitsAt(home)+transfer{depot: d, home: x.lender}.commitsAt(lender) == 0 })
	// Each comes back from its snapshot before the next is lost.
	for _, lost := range []*testcluster.Node{d.Named(third.Active), home, lender} {
		lost.Kill()
		d.awaitUp(2)
		said := d.cli("recover", "--dry-run")
		if torn := lost == home || lost == lender; strings.Contains(said, "--accept-torn") != torn || strings.Contains(said, "(trimmed)") != torn {
			t.Fatalf("the loss tears a transaction: %t, but a dry run says:\n%s", torn, said)
		}
		if lost != lender {
			d.must(lost.Restart(d.ctx))
			d.must(d.WaitHealthy(d.ctx))
		}
	}
	d.refuses("--accept-torn", "recover", "--yes")
	t.Log(d.cli("recover", "--yes", "--accept-torn"))
}

// Both partitions of a transaction are lost and start afresh, which tears nothing. Then the home's first copy comes
// back as a rival, while the lender's new log is longer than its first, and from a later epoch.
func TestARecoveryAsksBeforeItKeepsARivalWhoseTransactionOthersHaveLost(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 8, Copies: 1, MinCopies: 1, Partitions: 8})
	x := newTransfer(d)
	gateway, run := x.through()
	d.must(run())
	first := d.Named(x.home.Active)
	other := "{" + x.key(x.lender) + "}other"
	soon(t, "the debt is settled", func() bool { return len(x.tiesAt(first).Open) == 0 })
	d.must(d.client.Incr(d.ctx, x.key(x.home)).Err()) // which saves that
	testcluster.KillAtOnce(first, d.Named(x.lender.Active))
	d.awaitUp(6)
	d.cli("recover", "--yes")
	d.await("the roles are at rest", func(s *admin.Status) bool { return s.Settled })
	app := redis.NewClient(&redis.Options{Addr: gateway.Addr})
	defer app.Close()
	for range 20 {
		d.must(app.Incr(d.ctx, other).Err())
	}
	d.Named(d.status().Partition(x.home.ID).Active).Kill()
	d.must(first.Restart(d.ctx))
	d.awaitUp(6)
	d.refuses("this recovery tears transactions:", "recover", "--yes", "--keep", first.Name)
}
