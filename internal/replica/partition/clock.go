package partition

import (
	"cmp"
	"math"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

const (
	// mostLagMs is how far a new active's time may start behind its predecessor's. Keys can expire that much late.
	mostLagMs = 250
	// inStepMs is how far apart two clocks may be and count as in step.
	inStepMs = 10
	// A lag shrinks by one millisecond in every lagRatio.
	lagRatio = 200
	// mostToldMs is how far ahead another partition's TIME may be and still count. This one's stands nearly still that long.
	mostToldMs = 2 * mostLagMs
)

// clock carries a partition's time over from one active to the next.
//
// Nodes' clocks can differ by tens of milliseconds, and a new active whose clock is ahead would expire keys early by
// that much. But a record cannot arrive before it was stamped, so the last record that a copy was sent shows a time
// that its active had reached. When the copy takes over it counts on from there, and slowly catches up with its own
// node's clock. The branch record says when it will have, so that a copy which has restarted goes on with the same lag.
//
// That record may have been delayed, or be days old, so it is believed only within bounds. Those come from what the
// heartbeats have shown of the predecessor's clock, which drift can put any distance from this node's. A node saves
// that for its next run, and the branch record says whose clock it is. Until the first heartbeats, the round trip with
// which the copy began to follow stands in for them.
type clock struct {
	from    partmap.Member // the active that wrote the log's last branch record, if the copy has followed it
	reading Reading        // of its clock, when the copy began to
	heardMs int64          // the time of the last record from an active
	heardAt host.Instant   // when it came, or 0 if this copy has led since
	lagMs   int64          // behind the node's clock, as of since
	since   host.Instant
}

// Reading is what one round trip has shown of another node's steady clock. The zero value is none.
type Reading struct {
	Offset time.Duration // from this node's Instants, at least
	Trip   time.Duration // by which it may be more
	Taken  host.Instant
	Drift  time.Duration // by which that clock may have moved either way before it stopped, if it was read in an earlier run
}

// outdates reports that a reading is later than another, and contradicts it. Nodes that shared no partition have had no
// heartbeats, and may have drifted or been paused since their last.
func (r Reading) outdates(other Reading) bool {
	return r.Taken > other.Taken && (r.Offset+r.Trip < other.Offset || other.Offset+other.Trip < r.Offset)
}

// At says between which times that clock is, or would be if it had run on.
func (r Reading) At(now host.Instant) Span {
	earliest := time.Duration(now) + r.Offset
	return Span{FromMs: earliest.Milliseconds(), ToMs: (earliest + r.Trip).Milliseconds() + 1}
}

// encodeClocks is the body of the message that starts a follower: | the node's clock: 8 | the partition's time: 8 |.
func (c *Copy) encodeClocks(now host.Instant) []byte {
	nodeMs := c.env.ClockMs(now)
	return le.AppendUint64(le.AppendUint64(nil, uint64(nodeMs)), uint64(c.timeMs(nodeMs, now)))
}

// readClock takes what a message from the active shows of time, once the copy has acted on it.
func (f *Intake) readClock(m *Message, now host.Instant) {
	c := f.copy
	if m.Kind == Append {
		c.clock.heardMs, c.clock.heardAt = c.log.TimeMs, now
	} else if f.reading == (Reading{}) && len(m.Body) == 16 && le.Uint64(m.Body) != 0 { // the answer to its first Position
		f.reading = Reading{Offset: time.Duration(le.Uint64(m.Body))*time.Millisecond - time.Duration(now), Trip: now.Sub(f.began), Taken: now}
		f.inlet.noteReading(f.reading)
		sentMs := int64(le.Uint64(m.Body[8:]))
		c.hearPresent(Span{sentMs, sentMs + f.reading.Trip.Milliseconds()}, now)
	}
	if c.log.Branch.ID.Epoch() == f.epoch {
		c.clock.from, c.clock.reading = f.inlet.From, f.reading
	}
}

// Author returns the active that wrote the log's last branch record. It is zero if that is from below level 4.
func (c *Copy) Author() partmap.Member {
	c.lock()
	defer c.unlock()
	return c.author()
}

func (c *Copy) author() partmap.Member {
	return partmap.Member{Node: partmap.NodeID(c.log.Branch.Node), Boot: partmap.BootID(c.log.Branch.Boot)}
}

func (c *Copy) predecessor() partmap.Member { return cmp.Or(c.author(), c.clock.from) }

// predecessorsClock says between which times the clock of the log's last active is, if that is known and not this node's.
func (c *Copy) predecessorsClock(t *Tick) (_ Span, known bool) {
	k, from := &c.clock, c.predecessor()
	if t.Clock == nil || from == (partmap.Member{}) {
		return Span{}, false
	}
	heard, known := t.Clock(from)
	told := from == k.from && k.reading != (Reading{})
	if known && (!told || !k.reading.outdates(heard)) {
		return c.allowForDrift(heard.At(t.Now), heard.Drift.Milliseconds(), t.NowMs), true
	}
	return k.reading.At(t.Now), told
}

// allowForDrift widens the times of a clock. That adds to the lag at each restart, so if the clock was in step with
// this node's, it gets only what is left of mostLagMs. This node's may itself be inStepMs late.
func (c *Copy) allowForDrift(theirs Span, driftMs, nodeMs int64) Span {
	if behind := nodeMs - theirs.FromMs; behind >= -inStepMs && nodeMs-theirs.ToMs <= inStepMs {
		driftMs = min(driftMs, max(mostLagMs-inStepMs-behind-lagAt(c.log.Branch.LevelMs, theirs.FromMs), 0))
	}
	return Span{theirs.FromMs - driftMs, theirs.ToMs + driftMs}
}

// takeOver sets a new active's time. If the log is far ahead of the node's clock, time counts on from the log's end.
// Standing still until the clock caught up would keep every key from expiring.
func (c *Copy) takeOver(t *Tick) {
	nodeMs, now := t.NowMs, t.Now
	theirs, known := c.predecessorsClock(t)
	switch k := &c.clock; {
	case known || k.heardAt != 0 || k.from != (partmap.Member{}):
		least, ahead, most := c.lagBounds(t, theirs, known)
		if k.heardAt != 0 {
			ahead = nodeMs - k.heardMs - now.Sub(k.heardAt).Milliseconds()
		}
		*k = clock{lagMs: min(max(ahead, least), most), since: now}
	case k.since == 0:
		*k = clock{lagMs: max(lagAt(c.log.Branch.LevelMs, nodeMs), 0), since: now}
	}
	if c.log.TimeMs > nodeMs-min(c.clock.lag(now), 0)+mostLagMs {
		c.clock = clock{lagMs: nodeMs - c.log.TimeMs, since: now}
	}
	// The predecessor may have told another partition's time, which no log has. That was not past the nodes' clocks.
	if timeMs := c.timeMs(nodeMs, now); c.tables.TiedMs != 0 && timeMs-c.tables.TiedMs < mostToldMs {
		c.hearTold(nodeMs*1000, timeMs)
	}
}

func (c *Copy) hearTold(toldUs, timeMs int64) {
	if toldUs/1000-timeMs <= mostToldMs {
		c.told.Raise(toldUs)
	}
}

// HearTold makes the partition's next TIME later than one that another partition has told.
func (t *Txn) HearTold(toldUs int64) { t.copy.hearTold(toldUs, t.Tx.Now()) }

// ToldUs is the latest TIME that the copy has told or heard of. It takes no lock.
func (c *Copy) ToldUs() int64 { return c.told.Us() }

// LagMs is how far the partition's time is behind its node's clock. The partition must be locked by t.
func (t *Txn) LagMs() int64 { return t.copy.clock.lag(t.began) }

// lagBounds says how far the predecessor's time can be behind this node's clock, and what to take if no record has
// shown it. While the nodes' clocks are in step, that is at most mostLagMs, however many actives there have been.
// A reading with a slow round trip cannot show that they are, so it allows more, or a life could end early.
func (c *Copy) lagBounds(t *Tick, theirs Span, known bool) (least, guess, most int64) {
	if !known && t.Clock != nil && c.heardAsMember() { // without clock files, the record may be all that a node has just after its start
		return math.MinInt64, 0, math.MaxInt64
	}
	if !known {
		theirs = Span{t.NowMs, t.NowMs}
	}
	carried := lagAt(c.log.Branch.LevelMs, theirs.FromMs)
	surely, perhaps := t.NowMs-theirs.ToMs+carried, t.NowMs-theirs.FromMs+carried
	switch {
	case perhaps < -inStepMs:
		return perhaps, perhaps, perhaps + mostLagMs
	case surely > carried+inStepMs || carried > mostLagMs:
		return surely, perhaps, max(perhaps, max(surely, 0)+mostLagMs)
	case perhaps > carried+inStepMs:
		return max(surely, 0), perhaps, max(perhaps, mostLagMs)
	}
	return min(max(surely, 0), mostLagMs), perhaps, mostLagMs
}

// heardAsMember reports that a new active was sent its log's last record in the epoch before, as a member. That was no
// old record, as a copy that catches up is sent.
func (c *Copy) heardAsMember() bool {
	return c.lead.wasMember && c.log.Branch.ID.Epoch() == c.seal-1 && c.clock.heardAt != 0 && c.clock.heardMs == c.log.TimeMs
}

// levelMs is what the node's clock will show when no lag is left, or 0 if there is none. It has the sign of the lag.
func (k *clock) levelMs(nodeMs int64, now host.Instant) int64 {
	if lag := k.lag(now); lag != 0 {
		return int64(cmp.Compare(lag, 0))*nodeMs + lag*lagRatio
	}
	return 0
}

// lagAt is the inverse of levelMs.
func lagAt(levelMs, nodeMs int64) int64 {
	if levelMs < 0 {
		return -lagAt(-levelMs, nodeMs)
	}
	return max((levelMs-nodeMs+lagRatio-1)/lagRatio, 0)
}

// lag is what is left of lagMs, which is negative if the partition is ahead of its node.
func (k *clock) lag(now host.Instant) int64 {
	madeUp := int64(max(now.Sub(k.since), 0) / (lagRatio * time.Millisecond))
	return k.lagMs - min(max(k.lagMs, -madeUp), madeUp)
}

// timeMs is the time of an active's deadlines and records. It never runs behind the log.
func (c *Copy) timeMs(nodeMs int64, now host.Instant) int64 {
	return max(nodeMs-c.clock.lag(now), c.log.TimeMs)
}

// logTime makes the log reach a time that a read has been told, with an empty record if need be. The read must wait
// until that is saved. Each epoch starts a millisecond after the log's end, so no later active tells an earlier time.
func (c *Copy) logTime(toldMs int64, lane *frame.Lane) {
	if toldMs > c.log.TimeMs {
		c.useLane(lane)
		c.write(record.Finish(record.Start(nil), record.KindChanges, c.log.Last.Seq, toldMs))
		c.setApplied(c.log.Last.Index, c.log.Last.Index)
	}
}

// LoggedMs is the time of the copy's newest record.
func (c *Copy) LoggedMs() int64 {
	c.lock()
	defer c.unlock()
	return c.log.TimeMs
}
