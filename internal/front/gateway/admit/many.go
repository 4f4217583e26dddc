package admit

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// A node that has many links gives each only a few requests at a time. To such a link an overload looks like an outage:
// hardly any of its clients wait, and nothing is heard for as long as the node's queue is. An outage lets requests pass
// full windows and turns refusals off, which would make an overload worse. This file tells the two apart.

// AmongMany reports that the nodes have so many links that each may have just one request in flight.
func (t *Turns) AmongMany() bool {
	links, _ := t.links()
	return links >= leastCrowd
}

// MakeACrowd reports whether so many of the worker's clients are one, or would be if the other links have as many.
func (t *Turns) MakeACrowd(waiting int) bool {
	links, _ := t.links()
	return waiting >= t.Crowd() || waiting*links >= Crowd && t.AmongMany()
}

// hasHadCrowd reports whether the client whose turn it is has stood in one. The last in line has waited longest.
func (t *Turns) hasHadCrowd() bool {
	at := t.Overload.linedUpAt
	return t.MakeACrowd(t.Waiting+1) || at != 0 && t.Now.Sub(at) < t.Config.Timeout
}

// Lag is how long a link's requests take to be read, if it is among many. Its few answers then show an overload too late,
// and it would be taken for an outage. But a node answers a report as it reads it.
func (t *Turns) Lag(c *Credit) time.Duration {
	switch {
	case !t.AmongMany():
		return 0
	case c.owed:
		return max(c.lag, t.Now.Sub(c.askedAt))
	case t.Now.Sub(c.heard) > t.Config.Timeout/2:
		return 0
	}
	return c.lag
}

// saveTimes has the longest time to save that nodes have reported in each of the last few spans of half a timeout.
type saveTimes struct {
	since host.Instant
	spans [3]time.Duration
}

func (s *saveTimes) note(saving time.Duration, t *Turns) {
	if t.Now.Sub(s.since) >= t.Config.Timeout/2 {
		copy(s.spans[1:], s.spans[:])
		s.since, s.spans[0] = t.Now, 0
	}
	s.spans[0] = max(s.spans[0], saving)
}

// trusted returns as much of a long time to save as has lasted. One stall raises it too, and if many links made room
// for that they would overfill the node.
func (t *Turns) trusted(saving time.Duration) time.Duration {
	if !t.AmongMany() || saving < t.Config.Timeout/4 {
		return saving
	}
	return min(saving, slices.Min(t.Sharing.saves.spans[1:]))
}

// TakePass reports whether a request may pass a window that is stuck. Among many links that may be an overload's start, so
// heavy ones pass only one at a time, until a timeout has shown that it is not.
func (t *Turns) TakePass(win *Window) bool {
	if win.Credit != nil || !t.AmongMany() || t.Now.Sub(win.MovedAt) >= t.Config.Timeout {
		return true
	}
	if win.passedAt > win.MovedAt && t.Now.Sub(win.passedAt) < t.StuckAfter(win) {
		return false
	}
	win.passedAt = t.Now
	return true
}

// ForgetReport is called when the last report may never be answered.
func (c *Credit) ForgetReport() { c.owed, c.lag, c.leastLag = false, 0, 0 }

// isSwamped reports that even the least credits of a node's links add up to too much.
func (t *Turns) isSwamped(c *Credit) bool {
	return c.answerTime >= c.prompt && t.Now < t.Overload.CrowdedUntil && t.AmongMany()
}

// NoteSilence is called when a link that owes answers is heard again. Its node may have stalled, or this gateway. But one
// silence right after another is how an overload looks to a link that has few requests in flight.
func (t *Turns) NoteSilence(c *Credit, since host.Instant) {
	lasted := t.Now.Sub(since)
	if lasted < max(t.Period(), t.Config.RefuseAfter) {
		return
	}
	again := c.silenceEnded != 0 && since.Sub(c.silenceEnded) < lasted/2
	if again && t.AmongMany() {
		t.endExcuse()
	} else {
		t.Excuse(lasted, since)
	}
	c.silenceEnded = t.Now
}

// blend returns a moving mean of the answers' times. The first answer after a gap counts for more, or a link that gets
// one in a second would learn nothing in time.
func (t *Turns) blend(mean, took, gap time.Duration) time.Duration {
	if period := t.Period(); gap > period && took > mean {
		return mean + time.Duration(float64(took-mean)*min(float64(gap)/float64(4*period), 1))
	}
	return mean + (took-mean)>>3
}

// slowness is how much longer than usual a link may give no answer, if that is known to be for a crowd.
func (t *Turns) slowness(c *Credit) time.Duration {
	if t.Now >= t.Overload.CrowdedUntil && !t.MakeACrowd(t.Waiting) {
		return 0
	}
	return min(c.lastTime, t.Config.Timeout)
}
