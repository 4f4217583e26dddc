package partition

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// An offer opens an epoch in one round trip, where Open, Position and Start take two.
//
// Every member has the log up to the saved point, so a new active need not ask where a member stands. It sends its
// branches, and straight after them all its records from the saved point on. The member works out where the two logs
// agree, just as the active would have, cuts its own there, and passes over the records that it has kept. It must not cut
// back to the active's saved point instead: a later record may be saved too, and a power cut would then lose it.
//
// A member that cannot do that takes the offer for an Open. It ignores the records, and answers with its Position. The
// link acknowledges their packets all the same, so the active counts those only after an Accept.

// offerBytes bounds the unsaved records of an offer, most of which the member has already.
const offerBytes = log.MaxChunkBytes

// offerEpoch has the members sent an Offer in place of their Open.
func (c *Copy) offerEpoch() {
	if c.log.BytesAfter(c.log.Saved, offerBytes) >= offerBytes {
		return
	}
	for _, f := range c.lead.required {
		f.state = offering
	}
}

// makeOffer fills in an Offer, whose body is | the member's boot id: 8 | the node's clock: 8 | branches, as in a Position |.
func (f *Follower) makeOffer(m *Message, now host.Instant) {
	l := &f.copy.log
	m.Kind, m.Index, m.Saved = Offer, record.Index(f.lead.entry.Index), l.Saved
	m.Body = le.AppendUint64(le.AppendUint64(make([]byte, 0, 64), uint64(f.Boot)), uint64(f.copy.env.ClockMs(now)))
	m.Body = appendBranches(m.Body, f.copy.recentBranches())
	f.state, f.next, f.told = offered, l.Saved+1, l.Saved
}

// considerOffer accepts an offer if it can. It follows startIntake.
func (f *Intake) considerOffer(m *Message, now host.Instant) {
	c := f.copy
	if len(m.Body) < 16 || le.Uint64(m.Body) != uint64(c.env.Self.Boot) || !f.mayAnswer() {
		return
	}
	reading, expected := f.inlet.checkClock(int64(le.Uint64(m.Body[8:])), now)
	theirs := decodeBranches(m.Body[16:])
	common, keep := record.Agree(theirs, record.Point{}, c.recentBranches(), c.log.Last)
	if !expected || common == 0 || keep.Index < max(m.Saved, c.log.Saved) {
		return
	}
	if keep.Index < c.log.Last.Index && theirs.RestartedWithout(c.log.Branches, common) {
		return // see negotiate
	}
	c.toldPosition, f.kept, f.owesAccept, f.reading = f.epoch, keep.Index, true, reading
	f.start(keep.Index)
}

// checkClock makes a reading of the time in an offer. One message cannot show how long it took, so that counts only if it
// fits what round trips have shown. Otherwise the copy declines the offer, and gets a round trip of its own.
func (in *Inlet) checkClock(sentMs int64, now host.Instant) (_ Reading, expected bool) {
	const mostDelayMs = 25
	known := in.reading.Load()
	if known == nil {
		return Reading{}, false
	}
	at := known.At(now)
	reading := Reading{Offset: time.Duration(sentMs)*time.Millisecond - time.Duration(now), Trip: time.Duration(at.ToMs+1-sentMs) * time.Millisecond, Taken: now}
	return reading, at.FromMs-mostDelayMs <= sentMs && sentMs <= at.ToMs+1
}

func (in *Inlet) noteReading(r Reading) {
	if known := in.reading.Load(); known == nil || r.Taken > known.Taken {
		in.reading.Store(new(r))
	}
}

// noteHeartbeats keeps the link's reading fresh, however long its epochs last.
func (in *Inlet) noteHeartbeats(t *Tick) {
	if t.Clock == nil {
		return
	}
	if r, known := t.Clock(in.From); known {
		in.noteReading(r)
	}
}

// withoutKept passes over the offered records that the copy had already.
func (f *Intake) withoutKept(first record.Index, run record.Run) (record.Index, record.Run) {
	for ; first <= f.kept && len(run) > 0; first++ {
		_, run = run.Cut()
	}
	if len(run) > 0 {
		f.kept = 0
	}
	return first, run
}

// pullAccept appends the Accept, if that is still to be sent.
func (f *Intake) pullAccept(out []byte) []byte {
	if !f.owesAccept {
		return out
	}
	f.owesAccept = false
	m := Message{Kind: Accept, Partition: f.copy.id, Epoch: f.epoch, Index: f.copy.log.Last.Index}
	return m.Append(out)
}

// heardAccept makes the link's answers count for a member that has the log up to an index.
func (f *Follower) heardAccept(last record.Index) {
	f.state, f.accepted, f.silentSince, f.next = live, true, 0, max(f.next, last+1)
	f.list()
}
