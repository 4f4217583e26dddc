package partition_test

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

// checkpoint moves n's records from memory to a segment.
func (n *node) checkpoint() history.Segment {
	drafts, flush := n.StartFlush(nil, partition.Always)
	segment, pieces, err := n.keeper.Shelf.Write(drafts)
	want(n.cluster, "writing a segment", err, nil)
	flush.Finish(pieces)
	return segment
}

// trim replaces all of n's history by a snapshot.
func (n *node) trim(earlier ...history.Segment) {
	last := n.checkpoint()
	want(n.cluster, "taking a snapshot", n.keeper.Snapshot(n.Copy), nil)
	for _, segment := range append(earlier, last) {
		_, hold := n.Trim(segment.Number, upkeep.Unread)
		want(n.cluster, "the hold on a segment", hold, upkeep.Free)
		want(n.cluster, "removing it", errors.Join(n.disk().Sync(), n.keeper.Shelf.Remove(segment)), nil)
	}
}

// answer returns what a restarted node tells a recovery, once every member is gone.
func (n *node) answer() partmap.Answer {
	n.cluster.Helper()
	n.learn()
	n.sync()
	n.tick()
	want(n.cluster, "answers from "+n.name, len(n.duties.Answers), 1)
	return n.duties.Answers[0]
}

func TestReopenedStreamHasNoGapAndSharesNothingWithTheOldOne(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	old := a.open(partition.StreamRequest{})
	k.save(a, b, c)
	old.drain()
	k.save(a, b, c)
	batch, _, _ := old.stream.Read(old.Next, 1) // in flight, and never delivered
	want(t, "a batch is in flight", batch.Empty(), false)
	old.stream.Close()
	fresh := a.open(old.position())
	old.stream.Close()
	fresh.drain()
	old.ready.Take(nil)
	k.save(a, b, c)
	want(t, "wakeups for the closed stream", len(old.ready.Take(nil)), 0)
	want(t, "wakeups for the new one", len(fresh.ready.Take(nil)), 1)
	fresh.drain()
	want(t, "it got changes 2 and 3", slices.Equal(fresh.values, []int{2, 3}), true)
}

func TestEndOfAStreamIsFinalThoughTheLeaseComesBack(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	s := a.open(partition.StreamRequest{})
	k.run(20, a)
	k.settle(a, b, c)
	k.save(a, b, c)
	s.drain()
	want(t, "the end", s.ended, partition.LostLease)
	want(t, "changes after it", s.seq, 0)
}

func TestWriteAfterAReadersEmptyCheckWakesIt(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	s := a.open(partition.StreamRequest{})
	for i := range 3 {
		s.drain()
		a.send(b)
		k.save(a, b, c)
		want(t, "wakeups", s.rung, i+1)
	}
}

func TestWriteBetweenTakingAndReadingAStreamIsNotLost(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	s := a.open(partition.StreamRequest{})
	k.save(a, b, c)
	s.ready.Take(nil)
	k.save(a, b, c)
	s.drain()
	want(t, "changes read", s.seq, 2)
}

func TestEvictionBetweenOpeningAndReadingSkipsNothing(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	for range 3 {
		k.save(a, b, c)
	}
	s := a.open(partition.StreamRequest{})
	a.checkpoint()
	e, _, _ := s.stream.Read(s.Next, 1)
	want(t, "the records have left memory", e.OnDisk(), true)
	k.save(a, b, c)
	s.drain()
	want(t, "changes read", s.seq, 4)
}

func TestTrimBetweenOpeningAndReadingEndsTheStream(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	first := a.checkpoint()
	k.save(a, b, c)
	s := a.open(partition.StreamRequest{})
	planned, _, _ := s.stream.Read(s.Next, 1)
	a.trim(first)
	want(t, "a read planned before the trim fails", errors.Is(planned.Load(a.disk(), nil), fs.ErrNotExist), true)
	s.drain()
	want(t, "the end", s.ended, partition.Trimmed)
	again := a.open(s.position())
	want(t, "the rollback", again.Rollback, partition.Trimmed)
	want(t, "a snapshot comes first", again.Snapshot, true)
}

func TestStalledStreamPinsNeitherMemoryNorDisk(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	s := a.open(partition.StreamRequest{})
	for range 100 {
		a.write()
	}
	k.save(a, b, c)
	a.trim()
	want(t, "the log's memory", a.keeper.Env.TailBytes(), 0)
	want(t, "wakeups queued for the stream", len(s.ready.Take(nil)), 1)
}

func TestConsumerResumesFromEveryPlaceAroundAPromotion(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	k.save(a, b, c)
	first := a.FailoverLog()[0].ID
	a.write()
	a.copyTo(b) // change 3 survives unsaved, and change 4 does not
	a.write()
	k.epoch(partmap.Failover, set(b, c))
	k.settle(b, c)
	k.save(b, c)
	k.save(b, c)
	for seq := range record.Seq(6) {
		s := b.open(partition.StreamRequest{Branch: first, Seq: seq})
		want(t, "where it resumes", s.Seq, min(seq, 3))
		want(t, "it rolls back", s.Rollback == partition.Diverged, seq > 3)
		s.drain()
		want(t, "where it ends", s.seq, 5)
	}
}

func TestResumeFromABranchThatWasPruned(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	var positions []partition.StreamRequest
	for range 3 {
		k.epoch(partmap.Settle, set(a, b, c))
		k.settle(a, b, c)
		k.save(a, b, c)
		s := a.open(partition.StreamRequest{Origin: partition.FromNow})
		positions = append(positions, s.position())
	}
	k.epoch(partmap.Settle, set(a, b, c))
	k.settle(a, b, c)
	a.trim()
	want(t, "the oldest branch kept", a.FailoverLog()[0].ID, positions[2].Branch)
	for i, at := range positions {
		s := a.open(at)
		want(t, "it needs a snapshot", s.Snapshot, i < 2)
		want(t, "it is told that history was trimmed", s.Rollback == partition.Trimmed, i < 2)
	}
}

// recoverAll cuts the power of a set, and brings it back under its first node.
func (k *cluster) recoverAll(nodes ...*node) {
	for _, n := range nodes {
		n.restart()
	}
	k.epoch(partmap.Recovery, nodes)
	k.settle(nodes...)
}

func TestPowerCutOfEveryNodeTakesBackNothingThatWasStreamed(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	s := a.open(partition.StreamRequest{})
	k.save(a, b, c)
	a.write()
	a.send(b)
	a.deliver(b)
	s.drain()
	k.recoverAll(c, a, b)
	k.save(c, a, b)
	want(t, "the rollback", c.open(s.position()).Rollback, "")
	c.wantServing()
}

func TestRestartedReplicaKeepsATailThatItDidNotKnowWasSaved(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	w := a.write()
	a.sync()
	a.copyTo(b, c)
	b.reply(a)
	c.reply(a)
	want(t, "the write", w.outcome(), partition.Go)
	k.recoverAll(b, c)
	b.wantServing()
}

func TestNothingIsAnsweredBeforeTheBranchIsOnEveryDisk(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	k.epoch(partmap.Failover, set(b, c))
	b.learn()
	k.wait(outwait)
	b.tick() // the branch record is in memory only
	for range 2 {
		b.copyTo(c)
		c.reply(b)
		b.heartbeat(c)
	}
	want(t, "c", c.State(), "epoch 2, pending; log to 3, saved to 1")
	b.wantSilent()
	k.recoverAll(b, c)
	b.wantServing()
}

func TestCopyTakesABranchOnlyAfterTheRecordsBeforeIt(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	old := b.machine.Disk().Clone()
	k.save(a, b)
	k.epoch(partmap.Settle, set(a, b))
	k.settle(a, b)
	b.restart(old)
	a.copyTo(b)
	b.reply(a)
	a.send(b)
	a.link(b).out = a.link(b).out[:1] // the Start, and none of the records
	a.deliver(b)
	a.restart()
	if behind, whole := b.answer(), a.answer(); behind.Branch >= whole.Branch {
		t.Errorf("the copy that lacks a write answers %+v, and the whole one %+v", behind, whole)
	}
}

func TestRestartedNodeAnswersARecoveryOnlyOnceSynced(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	b.restart()
	k.exchange(a, b)
	a.write()
	a.send(b)
	a.deliver(b)
	a.restart()
	b.learn()
	b.tick()
	want(t, "answers before the sync", len(b.duties.Answers), 0)
	want(t, "the last change after it", b.answer().Seq, 1)
}

func TestCopyCutWhileItsSyncRunsStillAnswersARecovery(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	c.restart()
	k.exchange(a, c)
	a.write()
	a.copyTo(b)
	a.write()
	a.send(c)
	a.deliver(c) // both writes, neither synced
	k.epoch(partmap.Failover, set(b, c))
	k.current.Entries[0].Set[1].Boot-- // the set still names its earlier boot
	b.learn()
	b.tick()
	b.send(c)
	b.deliver(c)
	c.reply(b)
	b.send(c)
	b.deliver(c) // the second is cut, and the new active dies before it has a branch record
	b.restart()
	want(t, "its last change", c.answer().Seq, 1)
}

func TestPendingCopyKeepsItsFilesUnderAMapThatItHasFollowedPast(t *testing.T) {
	k, a, b, c, d := start(t, 3)
	k.save(a, b, c)
	k.epoch(partmap.Fill, set(a, b, c), d)
	a.learn()
	k.exchange(a, b, c, d)
	a.wantProposal(d)
	d.tick() // by its map, it is dead
	want(t, "removals", len(d.duties.Remove), 0)
	in := d.keeper.Install(d.NewRemoval(d.view.Entries[0]))
	defer in.Discard()
	want(t, "a removal that was queued earlier", in.Commit(), partition.ErrEpochChanged)
}

func TestRestartedNodeKeepsItsFilesWhileTheSetNamesIt(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	c.restart()
	k.current = k.current.Apply(&partmap.Command{Base: k.current.Index, Changes: []partmap.Change{{Entry: *k.current.Entries[0]}}}, k.current.Index+1)
	k.run(1, c)
	want(t, "removals while the set names its earlier boot", len(c.duties.Remove), 0)
	k.epoch(partmap.Shrink, set(a, b))
	k.run(1, c)
	want(t, "removals before its last write is vetted", len(c.duties.Remove), 0)
	k.run(1, c)
	c.duties.Vettings[0].Compare(append(c.FailoverLog(), record.Branch{ID: record.NewBranchID(k.current.Entries[0].Epoch, 1), Index: 3, Seq: 1}))
	c.tick()
	want(t, "removals once it does not", len(c.duties.Remove), 1)
	k.land()
	c.restart()
	want(t, "branches left", len(c.FailoverLog()), 0)
}

func TestRefillLeavesTheOldCopyWholeUntilItIsSwappedIn(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	k.epoch(partmap.Shrink, set(a, b))
	k.settle(a, b)
	k.save(a, b)
	a.trim()
	k.epoch(partmap.Fill, set(a, b), c)
	a.learn()
	k.exchange(a, b)
	a.copyTo(c)
	c.reply(a)
	a.copyTo(c)
	want(t, "it is to be refilled", c.refill, true)
	in := c.fetchSnapshot(c.filling, a)
	c.restart()
	want(t, "its last branch after a crash mid-way", c.FailoverLog().At(1<<40).Epoch(), 1)
	want(t, "the refill had begun", in != nil, true)

	k.settle(a, b, c)
	k.land()
	k.settle(a, b, c)
	k.epoch(partmap.Failover, set(c, b))
	k.settle(b, c)
	r := c.read()
	want(t, "a read on the refilled copy", r.outcome(), partition.Go)
	want(t, "its value", r.value, 2)
}

func TestDamagedCopyTruncatesNoPeerAndIsRefilled(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	for range 4 {
		k.save(a, b, c)
	}
	f := must(c.disk().Open("journal", host.Buffered))
	must(f.WriteAt([]byte("garbage"), 4*4096+40)) // the third batch
	want(t, "syncing the damage", f.Sync(), nil)
	c.restart(c.machine.Disk().Clone())
	a.restart()
	b.restart(simhost.Image{})
	if damaged, whole := c.answer(), a.answer(); !damaged.Damaged || whole.Damaged || damaged.Index >= whole.Index {
		t.Fatalf("the damaged copy answers %+v, and the whole one %+v", damaged, whole)
	}
	k.epoch(partmap.Recovery, set(a, c))
	k.settle(a, c)
	a.wantServing()
	c.restart()
	a.restart()
	want(t, "it holds every change again", c.answer().Seq, 4)
}

func TestLeaseRenewedWithAnOldClockReadingStillWakesItsReaders(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	a.heartbeat(b)
	k.wait(lease - 1)
	asked := k.now
	b.take(a.link(b).inlet, a.outlet(b.self.Node).AskForLease(asked))
	k.wait(2) // the link has read its clock, and is slow to reach this copy
	r := a.read()
	want(t, "with the lease lapsed", r.outcome(), partition.Wait)
	want(t, "the answer", a.outlet(b.self.Node).TakeAnswer(a.link(b).inlet.Answer(nil), b.self, a.keeper.Copies, asked), nil)
	want(t, "woken", r.rung > 0, true)
}
