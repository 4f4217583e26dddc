package e2e_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/upgrade"
)

var writeRegions = flag.String("write-regions", "", "a release's program, in a file named after the release, with which to make its regions' archive")

// regionsArchive holds the folders of a release's primary (east/) and standby (west/), after a power cut of both.
func regionsArchive(release string) string { return "testdata/regions-" + release + ".zip" }

const (
	eastNodes, westNodes = 5, 3
	hotClients, hotSales = 32, 10
	unsavedCard          = "4111"
)

func makeRegionsArchive(t *testing.T, program string) []byte {
	dir := t.TempDir()
	// The long failure-timeout keeps the roles as they are while leaveTail stops nodes.
	options := testcluster.Options{
		Nodes: eastNodes, Partitions: 4, Binary: program, Dir: filepath.Join(dir, "east"),
		Flags: []string{"--machine", "m", "--journal-size", "128MiB", "--failure-timeout", "2s"},
	}
	east := operate(t, testcluster.New(t, options))
	options.Nodes, options.NoInit, options.Dir = westNodes, true, filepath.Join(dir, "west")
	west := operate(t, testcluster.New(t, options))

	leaveTail(east)
	stopShipper := (&regions{t, east, west}).ship(east, west)
	awaitMark(west)
	writeEviction(t, east.cluster)
	app := through(t, succeeds(east.cluster.StartGateway(t.Context()))(t), 0)
	var clients errgroup.Group
	for range hotClients {
		clients.Go(func() (err error) {
			for i := 0; i < hotSales && err == nil; i++ {
				err = app.Eval(t.Context(), "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])", []string{"b", "a"}).Err()
			}
			return err
		})
	}
	noError(t, clients.Wait())
	awaitMark(west)
	stopShipper()
	testcluster.KillAtOnce(slices.Concat(east.cluster.Nodes(), west.cluster.Nodes())...)
	return succeeds(upgrade.Pack(dir))(t)
}

// leaveTail cuts the power while only partition 0's active has a write, and starts that node last.
func leaveTail(o operator) {
	active := o.cluster.Named(o.status().Partitions[0].Active)
	conn, others := wire.Dial(o.t, active.Addr, 2), o.cluster.Except(active)
	conn.Want("+OK", "SET", "{b}earlier", "1")
	for _, n := range others {
		n.Freeze()
	}
	succeeds(conn.Write(client.AppendCommand(nil, "SET", "{b}card", unsavedCard)))(o.t)
	time.Sleep(300 * time.Millisecond) // no reply can say that it has reached the disk
	testcluster.KillAtOnce(o.cluster.Nodes()...)
	for _, n := range others {
		o.must(n.Restart(o.ctx))
	}
	o.await("the others serve", func(s *admin.Status) bool { return s.Complete })
	o.must(active.Restart(o.ctx))
	o.must(o.cluster.WaitSettled(o.ctx))
}

func TestTheRegionsOfEachReleaseOpenWhole(t *testing.T) {
	if *writeRegions != "" {
		keep(t, regionsArchive(filepath.Base(*writeRegions)), makeRegionsArchive(t, *writeRegions))
	}
	packed := succeeds(os.ReadFile(regionsArchive("4f054195")))(t)
	open := func(t *testing.T, dir string, nodes int) operator {
		c := testcluster.New(t, testcluster.Options{Nodes: nodes, Dir: dir, NoStart: true})
		noError(t, upgrade.Start(t.Context(), c))
		noError(t, c.WaitSettled(t.Context()))
		return operate(t, c)
	}

	t.Run("the standby alone", func(t *testing.T) {
		west := open(t, filepath.Join(unpack(t, packed), "west"), westNodes)
		west.says("every partition serves", "promote")
		wantKeptRegion(west)
	})
	t.Run("both", func(t *testing.T) {
		dir := unpack(t, packed)
		east, west := open(t, filepath.Join(dir, "east"), eastNodes), open(t, filepath.Join(dir, "west"), westNodes)
		wantKeptRegion(east)
		wantTail(east)
		wantSharedLoan(east)
		(&regions{t, east, west}).ship(east, west)
		east.must(appOf(t, east.cluster).Set(east.ctx, "later", "sold", 0).Err())
		awaitMark(west)
		west.says("every partition serves", "promote")
		wantKeptRegion(west)
		if got := commandsTo(t, west.cluster)("GET later"); got != "sold" {
			t.Errorf("the standby has %q for what was shipped after the upgrade", got)
		}
	})
}

func wantKeptRegion(o operator) {
	do, sales := commandsTo(o.t, o.cluster), strconv.Itoa(hotClients*hotSales)
	for command, want := range map[string]string{"GET a": sales, "GET b": sales, "GET {b}earlier": "1", "EXISTS {b}card": "0"} {
		if got := do(command); got != want {
			o.t.Errorf("%s gives %s, want %s", command, got, want)
		}
	}
	o.says(`(?m)^4 .* allkeys-lfu`, "status")
	o.says(` evict "page"`, "follow", "--until", "now", "--database", "4", "--accept", "evict")
	o.cli("scrub")
}

func wantTail(o operator) {
	if !slices.ContainsFunc(o.cluster.Nodes(), func(n *testcluster.Node) bool {
		return strings.Contains(o.cli("orphans", n.Dir, "--tails", "--changes"), `"{b}card" "`+unsavedCard+`"`)
	}) {
		o.t.Error("no node has the unsaved write as a tail")
	}
}

func wantSharedLoan(o operator) {
	for p, partition := range o.status().Partitions[:4] {
		conn := wire.Dial(o.t, o.cluster.Named(partition.Active).Addr, 2)
		if slices.ContainsFunc(formatTies(o.t, conn, strconv.Itoa(p)).Records, commitsASharedLoan) {
			return
		}
	}
	o.t.Error("no log has a commit with a shared loan")
}

func commitsASharedLoan(tied history.Tied) bool {
	if tied.Record.Tie().Role() != record.Commits {
		return false
	}
	debt := tied.Record.Debt(tied.Index)
	return debt.IsShared()
}
