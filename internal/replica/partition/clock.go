package partition

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/clock"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// This file joins a copy to its partition's time, which package clock keeps.

// Reading is what a node has seen of another's clock.
type Reading = clock.Reading

// Span is the times from one to another.
type Span = clock.Span

func (t *Tick) moment() clock.Moment { return clock.Moment{Now: t.Now, NowMs: t.NowMs, Peer: t.Clock} }

// takeOver sets a new active's time.
func (c *Copy) takeOver(t *Tick) {
	var memberIn record.Epoch
	if c.lead.wasMember {
		memberIn = c.seal - 1
	}
	c.clock.TakeOver(&c.log, t.moment(), memberIn)
	// The predecessor may have told another partition's time, which no log has. That was not past the nodes' clocks.
	if timeMs := c.timeMs(t.NowMs, t.Now); c.tables.TiedMs != 0 && timeMs-c.tables.TiedMs < clock.MostToldMs {
		c.hearTold(t.NowMs*1000, timeMs)
	}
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
		c.clock.Heard(c.log.TimeMs, now)
	} else if f.reading == (Reading{}) && len(m.Body) == 16 && le.Uint64(m.Body) != 0 { // the answer to its first Position
		f.reading = Reading{Offset: time.Duration(le.Uint64(m.Body))*time.Millisecond - time.Duration(now), Trip: now.Sub(f.began), Taken: now}
		f.inlet.noteReading(f.reading)
		sentMs := int64(le.Uint64(m.Body[8:]))
		c.present.Hear(Span{FromMs: sentMs, ToMs: sentMs + f.reading.Trip.Milliseconds()}, now, c.env.ClockMs)
	}
	if c.log.Branch.ID.Epoch() == f.epoch {
		c.clock.Follow(f.inlet.From, f.reading)
	}
}

// Author returns the active that wrote the log's last branch record. It is zero if that is from below level 4.
func (c *Copy) Author() partmap.Member {
	c.lock()
	defer c.unlock()
	return clock.Author(&c.log)
}

func (c *Copy) hearTold(toldUs, timeMs int64) {
	if toldUs/1000-timeMs <= clock.MostToldMs {
		c.told.Raise(toldUs)
	}
}

// HearTold makes the partition's next TIME later than one that another partition has told.
func (t *Txn) HearTold(toldUs int64) { t.copy.hearTold(toldUs, t.Tx.Now()) }

// ToldUs is the latest TIME that the copy has told or heard of. It takes no lock.
func (c *Copy) ToldUs() int64 { return c.told.Us() }

// LagMs is how far the partition's time is behind its node's clock. The partition must be locked by t.
func (t *Txn) LagMs() int64 { return t.copy.clock.LagMs(t.began) }

// timeMs is the time of an active's deadlines and records. It never runs behind the log.
func (c *Copy) timeMs(nodeMs int64, now host.Instant) int64 {
	return max(nodeMs-c.clock.LagMs(now), c.log.TimeMs)
}

// logTime makes the log reach a time that a read has been told, with an empty record if need be. The read must wait
// until that is saved. Each epoch starts a millisecond after the log's end, so no later active tells an earlier time.
func (c *Copy) logTime(toldMs int64, lane *frame.Lane) {
	if toldMs > c.log.TimeMs {
		c.useLane(lane)
		c.write(record.Finish(record.Start(nil), record.KindChanges, c.log.Last.Seq, toldMs))
		c.keys.Wrote(&c.log, false)
	}
}

// LoggedMs is the time of the copy's newest record.
func (c *Copy) LoggedMs() int64 {
	c.lock()
	defer c.unlock()
	return c.log.TimeMs
}

// Present returns the partition's time, or 0 if the copy does not know it. It takes no lock.
func (c *Copy) Present(now host.Instant) (timeMs int64, _ clock.Dating) { return c.present.At(now) }

func (c *Copy) tickPresent(t *Tick) {
	if c.log.Last.Index == 0 && c.follow == nil && c.lead == nil {
		c.present.Vacate()
		return
	}
	c.present.Renew(&c.clock, &c.log, t.moment(), c.entry.Active, c.lead != nil && c.lead.phase != preparing)
}
