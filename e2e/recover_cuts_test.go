package e2e_test

import (
	"os"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func TestARecoveryNamesATransactionThatItsCutTears(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 5, Copies: 2, MinCopies: 2, Partitions: 8, Flags: []string{"--failure-timeout", "10s"}})
	d.must(d.WaitSettled(d.ctx))
	x := newTransfer(d)
	home, homesReplica := d.Named(x.home.Active), d.Named(x.home.Replicas[0])
	active, replica, old := d.Named(x.lender.Active), d.Named(x.lender.Replicas[0]), t.TempDir()+"/old"
	lent := transfer{d, x.lender, x.home} // whose commitsAt counts the lender's returns
	_, run := x.through()
	d.must(run())
	soon(t, "the first return", func() bool { return lent.commitsAt(replica) == 1 })

	// Only the lender's active logs the second return.
	homesReplica.Freeze()
	go run() //nolint:errcheck // the keys tell
	soon(t, "the commit", func() bool { return x.commitsAt(home) == 2 })
	replica.Freeze()
	homesReplica.Thaw()
	soon(t, "the second return", func() bool { return lent.commitsAt(active) == 2 })
	time.Sleep(time.Second) // for the sync, which nothing shows
	testcluster.KillAtOnce(active, replica)

	// The partition goes on without that disk, and is paid again.
	d.must(os.Rename(active.Dir, old))
	active.Flags = append(active.Flags, "--join", home.Addr)
	d.must(active.Restart(d.ctx))
	d.must(replica.Restart(d.ctx))
	d.must(d.WaitSettled(d.ctx))
	soon(t, "the debt to be settled", func() bool { return len(x.tiesAt(d.Named(d.status().Partition(x.home.ID).Active)).Open) == 0 })
	time.Sleep(5 * time.Second) // for the voters to note the change of active
	row := d.status().Partition(x.lender.ID)
	testcluster.KillAtOnce(d.Named(row.Active), d.Named(row.Replicas[0]))
	d.must(active.Wipe())
	d.must(os.RemoveAll(active.Dir))
	d.must(os.Rename(old, active.Dir))
	d.must(active.Restart(d.ctx))
	d.awaitUp(4)

	if _, err := d.RunCLI(d.ctx, "recover", "--yes"); err != nil {
		saying(t, err, "--accept-torn")
		return
	}
	app := d.crossSlotsApp()
	if paid, got := app.Get(d.ctx, x.key(x.home)).Val(), app.Get(d.ctx, x.key(x.lender)).Val(); paid != got {
		t.Errorf("it named no tear, and left the keys at %q and %q", paid, got)
	}
}
