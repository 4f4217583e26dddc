package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// startPiling returns an active and a replica whose log has room for a few more records.
func startPiling(t *testing.T) (k *cluster, a, b, spare *node) {
	k, a, b, spare, _ = start(t, 2)
	k.makeRoom(a, b)
	return k, a, b, spare
}

func (k *cluster) makeRoom(a *node, followers ...*node) {
	for range 2 {
		a.write()
		k.exchange(a, followers...)
	}
}

// pile delivers a new write, and checks that it has not reached the copy.
func (n *node) pile(to *node) *reply {
	n.cluster.Helper()
	before, w := to.Piled(), n.write()
	n.send(to)
	n.deliver(to)
	want(n.cluster, "the records in the row", to.Piled(), before+1)
	return w
}

func TestAPiledWriteWaitsForItsSync(t *testing.T) {
	_, a, b, _ := startPiling(t)
	w := a.pile(b)
	a.sync()
	b.reply(a)
	want(t, "before the replica's sync", w.outcome(), partition.Wait)
	marks := b.Marks()
	want(t, "the records that the replica has yet to sync", marks.Last-marks.Synced, 1)
	b.sync()
	b.reply(a)
	want(t, "after it", w.outcome(), partition.Go)
	want(t, "the replica's last synced record", b.Marks().Synced, marks.Last)
}

func TestASuccessorHasTheWritesThatOnlyItsRowHad(t *testing.T) {
	k, a, b, spare := startPiling(t)
	w := a.pile(b)
	a.sync()
	b.sync()
	b.reply(a)
	want(t, "the write", w.outcome(), partition.Go)
	want(t, "the records in the row", b.Piled(), 1)
	k.epoch(partmap.Failover, set(b), spare)
	k.settle(b, spare)
	k.epoch(partmap.Grow, set(b, spare))
	k.settle(b, spare)
	b.wantServing() // the witness checks what it reads
}

func TestARefilledCopyFindsItsPiledRecordsAfterAPowerCut(t *testing.T) {
	k, a, b, c := startPiling(t)
	a.trim()
	k.epoch(partmap.Fill, set(a, b), c)
	k.settle(a, b, c)
	want(t, "it was refilled", c.refill, true)
	k.epoch(partmap.Grow, set(a, b, c))
	k.settle(a, b, c)
	k.makeRoom(a, b, c)
	a.pile(c)
	c.sync()
	c.restart()
	want(t, "the end of its log", c.Marks().Last, a.Marks().Last)
}

// packetFor returns the frames that n has for a follower, and the header of their last entry.
func (n *node) packetFor(to *node) (packet []byte, last *frame.Header) {
	packet, _, _ = n.outlet(to.self.Node).SendFrames(nil, n.cluster.now)
	for b := packet[len(partition.Packet(partition.Message{}))-partition.MessageHeaderBytes:]; len(b) > 0; {
		_, size := frame.Measure(b)
		last, b = (*frame.Header)(b), b[size:]
	}
	return packet, last
}

// A forced recovery may cut the log back to the saved point that the copy knows. A restart must not then skip what follows.
func TestTheJournalsSavedPointIsNotAheadOfTheCopys(t *testing.T) {
	_, a, b, _ := startPiling(t)
	a.pile(b)
	a.write()
	packet, entry := a.packetFor(b)
	entry.SetOwn(0, entry.First()-1)
	b.take(a.link(b).inlet, packet)
	want(t, "the records in the row", b.Piled(), 2)
	want(t, "the saved point that is journalled", entry.Saved(), b.Marks().Saved)
}

func TestARowTakesNoRecordThatIsNotUnderstood(t *testing.T) {
	const kind, firstChange = 4, record.HeaderBytes
	for name, spoil := range map[string]func(r []byte){
		"a kind":     func(r []byte) { r[kind] = 15 },
		"an op":      func(r []byte) { r[firstChange] = 0xf1 },
		"a key":      func(r []byte) { r[firstChange+1] = 0x7f },
		"an outcome": func(r []byte) { record.Record(r).MarkOutcome() },
		"a size":     func(r []byte) { r[0]-- },
	} {
		k, a, b, _ := startPiling(t)
		a.pile(b)
		a.write()
		packet, entry := a.packetFor(b)
		_, size := frame.Measure(entry[:])
		spoil(packet[len(packet)-size+frame.EntryHeaderBytes:])
		if err := a.link(b).inlet.TakePacket(packet, b.keeper.Copies, k.now, nil); err == nil || b.Piled() != 1 {
			t.Errorf("with %s spoilt it gave %v, and its row has %d records", name, err, b.Piled())
		}
	}
}

func TestALinkHasABusyCopyApplyItsRecordsWithoutATick(t *testing.T) {
	_, a, b, _ := startPiling(t)
	piled := 0
	const writes = 150
	for range writes {
		before := b.Piled()
		a.write()
		a.sync()
		a.copyTo(b)
		b.reply(a)
		if b.Piled() > before {
			piled++
		}
		if behind := b.Piled() + b.Unapplied(); behind > 40 {
			t.Fatalf("%d records are not applied", behind)
		}
	}
	want(t, "most records went to the row", piled > writes*4/5, true)
}
