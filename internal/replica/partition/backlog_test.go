package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// startWithLongRecords has a and b serve. Each record of writeLong is applied aside.
func startWithLongRecords(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c, _ = start(t, 2)
	for _, n := range k.nodes {
		n.SetLongBytes(1000)
	}
	return k, a, b, c
}

func (n *node) writeLong() {
	var txn partition.Txn
	want(n.cluster, "a long write", n.Begin(&txn, 0, admit.Change, n.request(new(bell))).Outcome, partition.Go)
	txn.Tx.SetString([]byte("long"), make([]byte, 1000), 0)
	want(n.cluster, "its commit", txn.Commit(false, new(partition.Gate)), nil)
}

// admits says what would become of a command now.
func (n *node) admits(writes bool) partition.Outcome {
	var txn partition.Txn
	v := n.Begin(&txn, 0, classOf(writes), n.request(new(bell)))
	if v.Outcome == partition.Go {
		txn.Abort(false)
	}
	return v.Outcome
}

// outrun has the active n write until it is held back, while a replica saves all and applies nothing.
func (n *node) outrun(replica *node) {
	for writes := 0; n.admits(true) == partition.Go; writes++ {
		if writes > 32 {
			n.cluster.Fatal("nothing holds the active back")
		}
		n.writeLong()
		n.cluster.exchange(n, replica)
		n.work()
	}
}

func TestWritesWaitForAReplicaThatIsFarBehindInApplying(t *testing.T) {
	k, a, b, _ := startWithLongRecords(t)
	a.outrun(b)
	want(t, "a write", a.admits(true), partition.Wait)
	want(t, "a read", a.admits(false), partition.Go)

	a.hangUp(b)
	for range 3 {
		k.exchange(a, b)
	}
	want(t, "a write, on a new link", a.admits(true), partition.Wait)

	b.work()
	b.reply(a)
	want(t, "a write, once the replica has caught up", a.admits(true), partition.Go)
}

func (k *cluster) runWithoutLongWorkOf(c *node, nodes ...*node) {
	for range 12 {
		for _, step := range k.round(nodes...) {
			held := c.longWork
			c.longWork = nil
			step()
			c.tick() // so that it starts to apply what it has synced
			c.longWork = append(held, c.longWork...)
		}
	}
}

// startFarBehind has c pending, with 40 long records to apply. It has the log's start, or it would get a snapshot.
func startFarBehind(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c = startWithLongRecords(t)
	k.epoch(partmap.Created, set(a, b), c)
	k.settle(a, b, c)
	k.epoch(partmap.Created, set(a, b))
	k.settle(a, b)
	for range 40 {
		a.writeLong()
		k.settle(a, b)
	}
	k.epoch(partmap.Created, set(a, b), c)
	return k, a, b, c
}

func TestACopyIsNotAdmittedWhileItIsFarBehindInApplying(t *testing.T) {
	k, a, b, c := startFarBehind(t)
	k.runWithoutLongWorkOf(c, a, b, c)
	want(t, "proposals", len(a.duties.Proposals), 0)
	want(t, "a write", a.admits(true), partition.Go)
	k.settle(a, b, c)
	want(t, "proposals, once it has caught up", len(a.duties.Proposals), 1)
}

func TestAPendingCopyGainsOnWritesThatComeAsFastAsItAppliesThem(t *testing.T) {
	k, a, b, c := startFarBehind(t)
	offerWrite := func() {
		var txn partition.Txn
		if a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome == partition.Go {
			txn.Tx.SetString([]byte("long"), make([]byte, 17_000), 0) // a backlog by itself
			want(t, "a commit", txn.Commit(false, new(partition.Gate)), nil)
		}
		for range 4 {
			k.exchange(a, b)
			b.tick()
			a.work()
			b.work()
		}
	}
	k.runWithoutLongWorkOf(c, a, b, c)
	want(t, "proposals", len(a.duties.Proposals), 0)
	for rounds := 0; len(a.duties.Proposals) == 0; rounds++ {
		if rounds == 12 {
			t.Fatal("the copy is never admitted")
		}
		k.exchange(a, b, c)
		offerWrite()
		k.exchange(a, b, c)
		if c.tick(); len(c.longWork) > 0 {
			one := c.longWork[0]
			c.longWork = c.longWork[1:]
			one()
		}
		k.exchange(a, b, c)
		if a.admits(true) == partition.Wait { // a copy that fails now holds writes back only briefly
			soon := a.request(new(bell))
			soon.Now = soon.Now.Add(300 * time.Millisecond)
			var txn partition.Txn
			want(t, "a write after the pause", a.Begin(&txn, 0, admit.Change, soon).Outcome, partition.Go)
			txn.Abort(false)
		}
	}
}
