package replication

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// withLongLog returns a pair in which a has 6 MB of log, for 100 KB of keys, and no snapshot.
func withLongLog(t *testing.T) *pair {
	p := newPair(t, 1, 1<<30)
	p.a.Copies.SetMap(p.m, nil, nil, 0)
	p.write(p.a, 3000)
	return p
}

func TestANewCopyJournalsNoneOfALongLogAndStillGetsItsHistory(t *testing.T) {
	p := withLongLog(t)
	p.timeFill()
	if journalled := p.b.Keeper.Journal.Written(); journalled > 100<<10 {
		t.Errorf("it journalled %d bytes", journalled)
	}
	if has, want := p.b.Keeper.Shelf.Bytes(), int64(3000*2000); has < want {
		t.Errorf("it has %d bytes of history, and %d were written", has, want)
	}
	if has, want := p.b.Copies.Get(0).SnapshotNeed().NextBytes, p.a.Copies.Get(0).SnapshotNeed().NextBytes; has != want {
		t.Errorf("it has %d bytes of keys, want %d", has, want)
	}
}

func TestAFreshSnapshotGivesWayToTheKeepersAndTheNextRefillReadsTheFile(t *testing.T) {
	p := withLongLog(t)
	c, epoch, done := p.a.Copies.Get(0), p.m.Entries[0].Epoch, false
	p.a.Process().Go(func() {
		defer func() { done = true }()
		fresh := c.StartFresh(epoch)
		defer fresh.Close()
		must(fresh.Next())
		s := must(c.StartSnapshot())
		s.Close(false)
		if block, err := fresh.Next(); err == nil {
			t.Errorf("it went on with %d bytes", len(block))
		}
		if c.StartFresh(epoch) != nil {
			t.Error("the next refill could be revoked too")
		}
		c.StartFresh(epoch).Close()
	})
	p.await("the snapshots", func() bool { return done })
}

// The active has run a write that only its dead replica's successor can save.
func TestAnActiveThatIsShortOfCopiesFillsANewOneAndPassesNothingOffAsSaved(t *testing.T) {
	p := withLongLog(t)
	c := p.a.Copies.Get(0)
	saved := c.Marks()
	dead := &node{self: partmap.Member{Node: 3, Boot: 1}}
	p.a.Machine.Disk().Latency = time.Second
	p.a.Process().Go(func() {
		var txn partition.Txn
		c.Begin(&txn, 0, admit.Change, &partition.Request{Now: p.a.Process().Now(), Waker: nobody{}})
		txn.Tx.SetString([]byte("unsaved"), []byte("v"), 0)
		must(0, txn.Commit(false, new(partition.Gate)))
	})
	must(0, p.world.Run(10*time.Millisecond))
	p.epoch([]*node{p.a, dead}, p.b.self.Node)
	p.a.Machine.Disk().Latency = 0
	p.await("the new copy to sync the whole log", func() bool {
		return p.b.Copies.Get(0).Marks().Synced == c.Marks().Last
	})
	if has := p.b.Copies.Get(0).Marks(); has.Saved != saved.Saved || has.Seq != saved.Seq+1 {
		t.Errorf("it is at %+v, and before the unsaved write the active was at %+v", has, saved)
	}
}
