package agent

// How long a node was stopped.
//
// Its machine's uptime says, or after a reboot its wall clock, unless that was set meanwhile.
// The others' steady clocks cannot settle this, since drift can have
// put its own any distance from them. But any run of any node serves as a stopwatch: if two nodes have both read its
// Instants, one can tell the other how far they have come since. That goes on after the run has ended, by the clocks of
// those who read it.
//
// Heartbeats give readings of the peers. So that strangers have one in common too, all nodes read the controller.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/clockfile"
)

const (
	// mostStopwatches is how many runs a node remembers, besides those that it has just read.
	mostStopwatches = 64
	// stopwatchInterval is how often it reads the controller.
	stopwatchInterval = time.Second
)

// stopwatch is the best recent reading of one run's Instants.
type stopwatch struct {
	boot partmap.BootID
	partition.Reading
}

func (w stopwatch) shows(now host.Instant) clockfile.Stopwatch {
	s := w.At(now)
	return clockfile.Stopwatch{Boot: uint64(w.boot), Ms: s.FromMs, TripMs: s.ToMs - s.FromMs, AgeMs: now.Sub(w.Taken).Milliseconds()}
}

// stopwatchCall asks a node for the controller's stopwatch, and comes back with it.
type stopwatchCall struct {
	_      struct{} `cbor:",toarray"`
	Asker  partmap.BootID
	Asked  host.Instant
	Answer *clockfile.Stopwatch
}

// stopwatches is the agent's part in that.
type stopwatches struct {
	watches        []stopwatch // by boot
	controllerBoot partmap.BootID
	calledAt       host.Instant
}

// keep takes a reading, unless an earlier and quicker one still says more.
func (s *stopwatches) keep(w stopwatch) {
	i, found := slices.BinarySearchFunc(s.watches, w.boot, func(w stopwatch, boot partmap.BootID) int { return cmp.Compare(w.boot, boot) })
	if !found {
		s.watches = slices.Insert(s.watches, i, w)
	} else if best := s.watches[i]; w.Trip <= best.Trip+w.Taken.Sub(best.Taken)/driftRatio {
		s.watches[i] = w
	}
}

// keepShown takes a reading that another run has shown, at most trip before a moment.
func (s *stopwatches) keepShown(w clockfile.Stopwatch, trip time.Duration, at host.Instant) {
	s.keep(stopwatch{partmap.BootID(w.Boot), partition.Reading{Offset: offsetOf(w.Ms, at), Trip: millis(w.TripMs) + trip, Taken: at.Add(-millis(w.AgeMs))}})
}

// forgetOld drops the oldest readings, if there are too many.
func (s *stopwatches) forgetOld(now host.Instant) {
	for len(s.watches) > mostStopwatches {
		oldest := slices.MinFunc(s.watches, func(a, b stopwatch) int { return cmp.Compare(a.Taken, b.Taken) })
		if now.Sub(oldest.Taken) < 2*stopwatchInterval {
			return
		}
		s.watches = slices.DeleteFunc(s.watches, func(w stopwatch) bool { return w.boot == oldest.boot })
	}
}

// readStopwatch takes the Instant in p's last heartbeat.
func (a *Agent) readStopwatch(p *contact) {
	if p.last.EchoBoot == a.self.Boot {
		a.keep(stopwatch{p.lastBy.Boot, partition.Reading{Offset: p.last.Asked.Sub(p.lastAt), Trip: p.lastTrip, Taken: p.lastAt}})
	}
}

// callForStopwatch reads the controller, or has the upstream pass its reading on.
func (a *Agent) callForStopwatch(now host.Instant) {
	a.keep(stopwatch{a.self.Boot, partition.Reading{Taken: now}})
	a.forgetOld(now)
	to := a.Controller()
	if to == a.self.Node {
		a.controllerBoot = a.self.Boot
	}
	if to == 0 || to == a.self.Node || a.calledAt != 0 && now.Sub(a.calledAt) < stopwatchInterval+2*a.group.Lag {
		return
	}
	if a.upstream != nil {
		to = a.upstream.id
	}
	a.calledAt = now
	a.send(to, &message{Stopwatch: &stopwatchCall{Asker: a.self.Boot, Asked: now}})
}

func (a *Agent) heardStopwatchCall(from partmap.NodeID, call *stopwatchCall, now host.Instant) {
	if call.Answer != nil {
		if call.Asker == a.self.Boot {
			a.controllerBoot = partmap.BootID(call.Answer.Boot)
			a.keepShown(*call.Answer, now.Sub(call.Asked), now)
		}
		return
	}
	p := a.contact(from)
	if p.heldCall = (heldCall{call, now}); !a.sendsRaftBeats(p) {
		a.answerStopwatchCall(p)
	}
}

// heldCall is a voter's call that waits for the next Raft message, so that its answer costs the controller no packet.
type heldCall struct {
	call    *stopwatchCall
	heardAt host.Instant
}

// answerStopwatchCall answers p's call, if it has one. The time for which that was held is no part of its round trip.
func (a *Agent) answerStopwatchCall(p *contact) {
	h := p.heldCall
	if p.heldCall = (heldCall{}); h.call == nil {
		return
	}
	if i := slices.IndexFunc(a.watches, func(w stopwatch) bool { return w.boot == a.controllerBoot }); i >= 0 {
		now := a.host.Now()
		answer, held := a.watches[i].shows(now), now.Sub(h.heardAt)
		a.send(p.id, &message{Stopwatch: &stopwatchCall{Asker: h.call.Asker, Asked: h.call.Asked.Add(held - held/driftRatio), Answer: &answer}})
	}
}

// showStopwatches returns all that the node knows of. Until its clock is set, those are its last run's, moved on by its
// machine's count.
func (a *Agent) showStopwatches(now host.Instant) (shown []clockfile.Stopwatch) {
	if a.Clock.NowMs(now) != 0 {
		for _, w := range a.watches {
			shown = append(shown, w.shows(now))
		}
	} else if a.Times != nil {
		stoppedMs := a.sinceSaveMs()
		for _, w := range a.Times.Stopwatches {
			w.Ms, w.AgeMs = w.Ms+stoppedMs, w.AgeMs+stoppedMs
			shown = append(shown, w)
		}
	}
	return shown
}

// sinceSaveMs is what the machine has counted since the last save. If it has been restarted, that is its wall clock's
// count, less any step forward that the map knows of.
func (a *Agent) sinceSaveMs() int64 {
	if ms, stayedUp := a.host.Uptime().Since(a.Times.Uptime); stayedUp {
		return ms
	}
	return a.host.Wall().UnixMilli() - a.Times.WallMs + min(a.view().SkewMs-a.Times.SkewMs, 0)
}

// timeBetween returns how far the stopwatches have come between two showings, by the one that says most. It is widened
// for drift only downwards, since a late deadline does less harm than an early one.
//
// If the later showing has the older reading, a pause of that stopwatch between the two passes for time. So such a one
// proves nothing if another contradicts it.
func timeBetween(earlier, later []clockfile.Stopwatch) (best partition.Span, known bool) {
	mayOverstate, shortest := false, partition.Span{ToMs: math.MaxInt64}
	for _, then := range earlier {
		i, found := slices.BinarySearchFunc(later, then.Boot, func(w clockfile.Stopwatch, boot uint64) int { return cmp.Compare(w.Boot, boot) })
		if !found {
			continue
		}
		now := later[i]
		apartMs := (now.Ms - now.AgeMs) - (then.Ms - then.AgeMs) // the two readings
		driftMs := (max(apartMs, -apartMs) + then.AgeMs) / driftRatio
		s := partition.Span{FromMs: now.Ms - then.Ms - then.TripMs - driftMs, ToMs: now.Ms + now.TripMs - then.Ms}
		if !known || s.ToMs-s.FromMs < best.ToMs-best.FromMs {
			best, known, mayOverstate = s, true, apartMs <= 0
		}
		if mostMs := s.ToMs + driftMs + now.AgeMs/driftRatio; mostMs < shortest.ToMs {
			shortest = partition.Span{FromMs: s.FromMs, ToMs: mostMs}
		}
	}
	if mayOverstate && best.FromMs > shortest.ToMs {
		best.FromMs = shortest.FromMs
	}
	return best, known
}

// lastRunsClock returns the offset of the last run's steady clock, if it had run on. Each of some nodes has a vote, which
// is for this machine's count as far as that node's stopwatches allow. If none of them has a stopwatch in common with
// this one, the count is believed as far as the offset from which this run starts.
func (a *Agent) lastRunsClock(start time.Duration, from []partmap.NodeID, now host.Instant) time.Duration {
	t := a.Times
	byMachine, passed := offsetOf(t.ClockMs+a.sinceSaveMs(), now), offsetOf(t.ClockMs, a.Since)
	// A pause between a reading and the save would pass for part of the stop. It has left the steady clock behind the wall clock.
	pausedMs := max(t.WallMs+t.SkewMs-t.ClockMs, 0)
	var votes []time.Duration
	for _, id := range from {
		if id == a.self.Node {
			continue
		}
		p := a.peers[id]
		if s, known := timeBetween(t.Stopwatches, p.stopwatches); known {
			votes = append(votes, min(max(byMachine, offsetOf(t.ClockMs+s.FromMs-pausedMs, p.lastAt)), offsetOf(t.ClockMs+s.ToMs, p.lastAt)+p.lastTrip))
		}
	}
	if len(votes) == 0 {
		return max(min(byMachine, start), passed)
	}
	if slices.Contains(from, a.self.Node) {
		votes = append(votes, byMachine)
	}
	voted := medianAfter(votes, passed, a.Timing.ClockStep)
	// A node that was paused with its clock stopped passes on readings that are behind, and those make a later stop seem
	// longer. So votes add to the machine's count only if that is by a wall clock which seems to have been set back.
	if _, stayedUp := a.host.Uptime().Since(t.Uptime); stayedUp || byMachine >= start-inStep {
		voted = min(voted, byMachine)
	}
	return max(voted, passed)
}
