package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/clockfile"
)

// While all nodes are stopped only their machines' clocks run. So each node saves its steady clock beside those,
// with what it knows of the other nodes' steady clocks. Its next run takes two things from that:
//
//   - Where the steady clock starts, if no peer has it running: at the saved time plus what the machine has counted
//     since, and never before the saved time. The nodes compare their answers, and take the median.
//   - What the clocks of earlier actives would show now. A partition goes on from its last active's time after a stop of
//     all its members, just as after a failover. The length of the stop is in stopwatch.go.

// savedClock is the agent's part in that.
type savedClock struct {
	savedAt   host.Instant
	lastSaved clockfile.Times
	unsaved   bool                    // a peer's clock is not where that has it
	authors   map[partmap.Member]bool // of the last branches of the logs that the node loaded
	earlier   []peerClock             // their clocks, once this node's is set
	stopwatches
}

// lastRun is what a node has from its clock files. It goes with its heartbeats until its clock is set.
type lastRun struct {
	_               struct{} `cbor:",toarray"`
	ClockMs, SkewMs int64
	UpMs            int64 // how long ago it read them
}

func (a *Agent) lastRun(now host.Instant) *lastRun {
	if a.Times == nil || a.Clock.NowMs(now) != 0 {
		return nil
	}
	return &lastRun{ClockMs: a.Times.ClockMs, SkewMs: a.Times.SkewMs, UpMs: now.Sub(a.Since).Milliseconds()}
}

// resumedAheadMs is how far the steady clock was ahead of the wall clock in the node's last run. If the machine has
// stayed up, that is corrected for any setting of the wall clock since.
func (a *Agent) resumedAheadMs() int64 {
	switch {
	case a.Times != nil:
		if ms, stayedUp := a.host.Uptime().Since(a.Times.Uptime); stayedUp {
			return a.Times.ClockMs + ms - a.host.Wall().UnixMilli()
		}
		return a.Times.ClockMs - a.Times.WallMs
	case a.AheadMs != nil:
		return *a.AheadMs
	}
	return a.view().SkewMs
}

// resumption is where one node would start the steady clock.
type resumption struct {
	offset time.Duration // by its wall clock, and its last run's distance from that
	wall   time.Duration // by that alone
	last   *lastRun      // nil if it has no clock file
}

// believed returns as much of the offset as is safe, given the one that the wall clocks and the map's skew give. An
// offset that is too late would end holds early. So beyond that one it counts only under the same skew, and less
// what the clock can have slewed between the save and the newest record.
func (r resumption) believed(byWalls time.Duration, skewMs, loggedMs int64) time.Duration {
	safe := min(r.offset, byWalls)
	if r.last == nil || r.last.SkewMs != skewMs {
		return safe
	}
	if byWalls-safe <= inStep {
		safe = byWalls // or each restart would lose another message's delay
	}
	return max(safe, r.offset-millis(max(loggedMs-r.last.ClockMs, 0))/slewRatio)
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// noteLog takes what a copy that has just been loaded says of time.
func (a *Agent) noteLog(c *partition.Copy) {
	if a.authors == nil {
		a.authors = map[partmap.Member]bool{}
	}
	a.loggedMs, a.authors[c.Author()] = max(a.loggedMs, c.LoggedMs()), true
}

// startClock sets the clock to the median of some nodes' times, and works out the earlier actives' clocks from it.
// Most of their machines have counted the stop too long by overruled.
func (a *Agent) startClock(offset, overruled time.Duration, from []partmap.NodeID, now host.Instant) {
	a.Clock.add(offset, now)
	a.forgetPauses(now)
	t := a.Times
	if t == nil {
		return
	}
	own := a.lastRunsClock(offset, from, now)
	if own-offset > overruled/2 { // so this one's is among them
		own -= overruled
	}
	for _, w := range t.Stopwatches {
		a.keepShown(w, 0, host.Instant(millis(t.ClockMs)-own))
	}
	drift := (a.Timing.ClockSave + 2*a.Timing.RestBeat) / driftRatio // between the readings and the stop
	for _, c := range t.Clocks {
		if of := (partmap.Member{Node: partmap.NodeID(c.Node), Boot: partmap.BootID(c.Boot)}); a.authors[of] || len(a.unloaded) > 0 {
			reading := partition.Reading{Offset: own + millis(c.AheadMs), Trip: millis(c.TripMs), Taken: a.Since, Drift: drift}
			reading.SeenMs = t.ClockMs + c.AheadMs
			if i := slices.IndexFunc(t.Stopwatches, func(w clockfile.Stopwatch) bool { return w.Boot == c.Boot }); i >= 0 {
				reading.SeenMs -= t.Stopwatches[i].AgeMs // which the same heartbeats have read
			}
			a.earlier = append(a.earlier, peerClock{of: of, Reading: reading})
		}
	}
}

// saveClock has the times saved: every ClockSave while a key has a deadline, and otherwise if they have moved apart.
// A step of the wall clock is saved at once, and so is a pause of any clock, or the first reading of one.
func (a *Agent) saveClock() {
	wallMs, now := a.host.Wall().UnixMilli(), a.host.Now()
	clockMs := a.Clock.NowMs(now)
	if clockMs == 0 {
		return
	}
	last := &a.lastSaved
	moved := millis(clockMs - wallMs - (last.ClockMs - last.WallMs)).Abs()
	if !a.unsaved && moved <= inStep && now.Sub(a.savedAt)+a.period < a.Timing.ClockSave {
		return
	}
	t := a.readTimes(wallMs, now)
	if a.holdings.deadlines || moved > inStep || t.SkewMs != last.SkewMs || !slices.EqualFunc(t.Clocks, last.Clocks, overlap) || !keptTime(last, t) {
		a.lastSaved = *t
		a.Node.SaveTimes(t)
	}
	a.savedAt, a.unsaved = now, false
}

// overlap reports that two readings can both be of one clock that has kept its distance.
func overlap(a, b clockfile.Clock) bool {
	apartMs := max(a.AheadMs-b.AheadMs-b.TripMs, b.AheadMs-a.AheadMs-a.TripMs)
	return a.Boot == b.Boot && millis(apartMs) <= inStep
}

// keptTime reports that two saves have the same stopwatches, and that each has kept its distance from the steady clock.
func keptTime(last, t *clockfile.Times) bool {
	asClock := func(w clockfile.Stopwatch, in *clockfile.Times) clockfile.Clock {
		return clockfile.Clock{Boot: w.Boot, AheadMs: w.Ms - in.ClockMs, TripMs: w.TripMs}
	}
	return slices.EqualFunc(last.Stopwatches, t.Stopwatches, func(a, b clockfile.Stopwatch) bool { return overlap(asClock(a, last), asClock(b, t)) })
}

func (a *Agent) readTimes(wallMs int64, now host.Instant) *clockfile.Times {
	t := &clockfile.Times{WallMs: wallMs, ClockMs: a.Clock.NowMs(now), SkewMs: a.view().SkewMs, Stopwatches: a.showStopwatches(now)}
	t.Uptime = a.host.Uptime() // read last, so that a delay can only make the stop seem shorter
	add := func(of partmap.Member, s partition.Span) {
		t.Clocks = append(t.Clocks, clockfile.Clock{Node: uint32(of.Node), Boot: uint64(of.Boot), AheadMs: s.FromMs - t.ClockMs, TripMs: s.ToMs - s.FromMs})
	}
	add(a.self, partition.Span{FromMs: t.ClockMs, ToMs: t.ClockMs})
	for _, p := range a.order {
		for _, c := range p.steady {
			add(c.of, c.At(now))
		}
	}
	for _, c := range a.earlier {
		if !slices.ContainsFunc(t.Clocks, func(added clockfile.Clock) bool { return added.Boot == uint64(c.of.Boot) }) {
			add(c.of, c.At(now))
		}
	}
	return t
}
