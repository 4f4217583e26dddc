// Package clock keeps a partition's time, which never goes back, however its active changes and its nodes' clocks differ.
//
// There is no lock: package partition calls this under the copy's.
package clock

import (
	"cmp"
	"math"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

const (
	// MostLagMs is how far a new active's time may start behind its predecessor's. Keys can expire that much late.
	MostLagMs = 250
	// inStepMs is how far apart two clocks may be and count as in step.
	inStepMs = 10
	// A lag shrinks by one millisecond in every lagRatio.
	lagRatio = 200
	// MostToldMs is how far ahead another partition's TIME may be and still count. This one's stands nearly still that long.
	MostToldMs = 2 * MostLagMs
)

// Clock carries a partition's time over from one active to the next.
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
type Clock struct {
	from    partmap.Member // the active that wrote the log's last branch record, if the copy has followed it
	reading Reading        // of its clock, when the copy began to
	heardMs int64          // the time of the last record from an active
	heardAt host.Instant   // when it came, or 0 if this copy has led since
	lagMs   int64          // behind the node's clock, as of since
	since   host.Instant
}

// Moment is what a node knows of time.
type Moment struct {
	Now   host.Instant
	NowMs int64 // by its steady clock
	// Peer, if not nil, gives the best reading of a peer's clock, if there is one.
	Peer func(partmap.Member) (Reading, bool)
}

// Span is the times from one to another, both included.
type Span struct{ FromMs, ToMs int64 }

// Reading is what one round trip has shown of another node's steady clock. The zero value is none.
type Reading struct {
	Offset time.Duration // from this node's Instants, at least
	Trip   time.Duration // by which it may be more
	Taken  host.Instant

	// These are set if it was read in an earlier run.
	Drift  time.Duration // by which that clock may have moved either way before it stopped
	SeenMs int64         // what it showed when it was last seen to run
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

// Heard says that a record of some time has just come from an active.
func (k *Clock) Heard(timeMs int64, now host.Instant) { k.heardMs, k.heardAt = timeMs, now }

// Follow names the active that wrote the log's last branch record, with a reading of its clock.
func (k *Clock) Follow(from partmap.Member, r Reading) { k.from, k.reading = from, r }

// Author returns the active that wrote a log's last branch record. It is zero if that is from below level 4.
func Author(l *log.Log) partmap.Member {
	return partmap.Member{Node: partmap.NodeID(l.Branch.Node), Boot: partmap.BootID(l.Branch.Boot)}
}

func (k *Clock) predecessor(l *log.Log) partmap.Member { return cmp.Or(Author(l), k.from) }

// predecessorsClock says between which times the clock of the log's last active is, if that is known and not this node's.
func (k *Clock) predecessorsClock(l *log.Log, t Moment) (_ Span, known bool) {
	from := k.predecessor(l)
	if t.Peer == nil || from == (partmap.Member{}) {
		return Span{}, false
	}
	heard, known := t.Peer(from)
	told := from == k.from && k.reading != (Reading{})
	if known && (!told || !k.reading.outdates(heard)) {
		return allowForUnseen(l, heard, t), true
	}
	return k.reading.At(t.Now), told
}

// allowForUnseen gives the times of a clock, widened if it was read in an earlier run. Between that reading and the stop it
// may have drifted. If the log has later records, it may also have stood still for a pause before it gave their deadlines.
// Allowing for those adds to the lag at each restart. So if the clock was in step with this node's, drift gets only what is
// left of MostLagMs, and a pause half of that. This node's may itself be inStepMs late.
func allowForUnseen(l *log.Log, r Reading, t Moment) Span {
	theirs, driftMs, leftMs := r.At(t.Now), r.Drift.Milliseconds(), int64(MostLagMs-inStepMs)
	if behind := t.NowMs - theirs.FromMs; behind >= -inStepMs && t.NowMs-theirs.ToMs <= inStepMs {
		leftMs = min(max(leftMs-behind-lagAt(l.Branch.LevelMs, theirs.FromMs), 0), leftMs)
		driftMs = min(driftMs, leftMs)
	}
	var pauseMs int64
	if r.SeenMs != 0 && l.TimeMs+inStepMs >= r.SeenMs-lagAt(l.Branch.LevelMs, r.SeenMs) {
		pauseMs = leftMs / 2
	}
	return Span{theirs.FromMs - max(driftMs, pauseMs), theirs.ToMs + driftMs}
}

// TakeOver sets a new active's time. If the log is far ahead of the node's clock, time counts on from the log's end.
// Standing still until the clock caught up would keep every key from expiring.
// MemberIn is the epoch before, if the copy was a member in that, and else 0.
func (k *Clock) TakeOver(l *log.Log, t Moment, memberIn record.Epoch) {
	nodeMs, now := t.NowMs, t.Now
	theirs, known := k.predecessorsClock(l, t)
	switch {
	case known || k.heardAt != 0 || k.from != (partmap.Member{}):
		least, ahead, most := k.lagBounds(l, t, memberIn, theirs, known)
		if k.heardAt != 0 {
			ahead = nodeMs - k.heardMs - now.Sub(k.heardAt).Milliseconds()
		}
		*k = Clock{lagMs: min(max(ahead, least), most), since: now}
	case k.since == 0:
		*k = Clock{lagMs: max(lagAt(l.Branch.LevelMs, nodeMs), 0), since: now}
	}
	if l.TimeMs > nodeMs-min(k.LagMs(now), 0)+MostLagMs {
		*k = Clock{lagMs: nodeMs - l.TimeMs, since: now}
	}
}

// Behind returns the time of an active that starts so far behind its node's clock, or else at the log's end.
func Behind(lagMs int64, l *log.Log, t Moment) Clock {
	return Clock{lagMs: min(lagMs, t.NowMs-l.TimeMs), since: t.Now}
}

// lagBounds says how far the predecessor's time can be behind this node's clock, and what to take if no record has
// shown it. While the nodes' clocks are in step, that is at most MostLagMs, however many actives there have been.
// A reading with a slow round trip cannot show that they are, so it allows more, or a life could end early.
func (k *Clock) lagBounds(l *log.Log, t Moment, memberIn record.Epoch, theirs Span, known bool) (least, guess, most int64) {
	if !known && t.Peer != nil && k.heardAsMember(l, memberIn) { // without clock files, the record may be all that a node has just after its start
		return math.MinInt64, 0, math.MaxInt64
	}
	if !known {
		theirs = Span{t.NowMs, t.NowMs}
	}
	carried := lagAt(l.Branch.LevelMs, theirs.FromMs)
	surely, perhaps := t.NowMs-theirs.ToMs+carried, t.NowMs-theirs.FromMs+carried
	switch {
	case perhaps < -inStepMs:
		return perhaps, perhaps, perhaps + MostLagMs
	case surely > carried+inStepMs || carried > MostLagMs:
		return surely, perhaps, max(perhaps, max(surely, 0)+MostLagMs)
	case perhaps > carried+inStepMs:
		return max(surely, 0), perhaps, max(perhaps, MostLagMs)
	}
	most = max(carried, MostLagMs-inStepMs) // since this node's clock may itself be that late
	return min(max(surely, 0), most), perhaps, most
}

// heardAsMember reports that a new active was sent its log's last record in the epoch before, as a member. That was no
// old record, as a copy that catches up is sent.
func (k *Clock) heardAsMember(l *log.Log, memberIn record.Epoch) bool {
	return memberIn != 0 && l.Branch.ID.Epoch() == memberIn && k.heardAt != 0 && k.heardMs == l.TimeMs
}

// LevelMs is what the node's clock will show when no lag is left, or 0 if there is none. It has the sign of the lag.
func (k *Clock) LevelMs(nodeMs int64, now host.Instant) int64 {
	if lag := k.LagMs(now); lag != 0 {
		return int64(cmp.Compare(lag, 0))*nodeMs + lag*lagRatio
	}
	return 0
}

// lagAt is the inverse of LevelMs.
func lagAt(levelMs, nodeMs int64) int64 {
	if levelMs < 0 {
		return -lagAt(-levelMs, nodeMs)
	}
	return max((levelMs-nodeMs+lagRatio-1)/lagRatio, 0)
}

// LagMs is how far the partition is behind its node by now, or negative if it is ahead.
func (k *Clock) LagMs(now host.Instant) int64 {
	madeUp := int64(max(now.Sub(k.since), 0) / (lagRatio * time.Millisecond))
	return k.lagMs - min(max(k.lagMs, -madeUp), madeUp)
}
