package admit

import (
	"math/bits"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// A window bounds the work that has begun to about what the nodes answer in an eighth of the timeout. So however great
// the load, a command that starts is answered in time, and the rest wait where they cannot be in doubt.
//
// Work is counted by weight: the bytes of a request and of the reply that it is expected to get. Each queue has a window
// for its light requests, so that a hot partition fills only its own. Their sizes follow their link's credit (credit.go).
// Heavy ones are bounded by the network, so they share their link's window. So do light ones while it is congested.
// The sizes of that window and of the crossings' are divided among all gateways (sharing.go).
//
// A transaction or script that may publish is not over until its messages are posted, and counts for that long. Those have
// a window of their own, so that a channel's home which is slow or out holds up no other command. The heavy ones have
// several (large_mail.go).

const (
	// RequestBytes is about what a request takes besides its buffer.
	RequestBytes = 192
	// HeavyWeight is that from which a request counts against its link's window.
	HeavyWeight = 32 << 10
	// A window's size is its least, and more by what was answered in the last period, up to its most.
	leastLight, mostLight = 64 << 10, 2 << 20
	// LeastHeavy and mostHeavy are those of a link.
	LeastHeavy, mostHeavy = 1 << 20, 16 << 20
	// Bytes say nothing of a script's time. So the least size is only a few requests while those have proved too slow for it.
	leastStrained = 2 << 10
	// leastOfAllCrossings lets three homes fill their windows, and leave room for others.
	leastOfAllCrossings = 4 * leastLight
	// MostCrossings is how many a window holds, whatever they weigh, since each takes a lane.
	MostCrossings = 256
)

// Meter adds amounts up over periods.
type Meter struct {
	began         host.Instant
	current, last int
}

// Add returns the sum of this period or of the last, whichever is more.
func (m *Meter) Add(amount int, now host.Instant, period time.Duration) (recent int) {
	m.advance(now, period)
	m.current += amount
	return max(m.current, m.last)
}

func (m *Meter) advance(now host.Instant, period time.Duration) {
	switch age := now.Sub(m.began); {
	case age < period:
	case age < 2*period:
		*m = Meter{began: m.began.Add(period), last: m.current}
	default:
		*m = Meter{began: now}
	}
}

// Lately returns the weight that gets through a line in a period.
func (t *Turns) Lately(l *Line) int { return l.Done.Add(0, t.Now, t.Period()) }

// Pressure is what makes the windows of a queue, or that of a home, smaller.
type Pressure struct {
	// StrainedUntil is a timeout after its requests were last found too slow.
	StrainedUntil host.Instant
}

func (p *Pressure) least(now host.Instant) int {
	if now < p.StrainedUntil {
		return leastStrained
	}
	return leastLight
}

// Window is the weight of some unanswered requests, and the clients that wait to add to it.
type Window struct {
	Line
	Load     int
	Count    int          // of the requests
	MovedAt  host.Instant // when one was last answered, or the first began
	Pressure *Pressure    // of its queue or home; nil for a link's
	Credit   *Credit      // of its link, if it is a queue's or a gate
	OfHome   bool         // it is a home's, for its crossings
	// OfAll says that it is an account's, for the crossings of all homes (queue/pacing.go).
	OfAll    bool
	OfMail   bool         // its requests count until their messages are posted
	Stage    *mailStage   // nil unless they are also heavy
	opened   bool         // it is among its worker's
	passedAt host.Instant // see TakePass
	pace     pace         // unless it has a credit
}

// HasRoomIn leaves out whether others are waiting, which IsFull asks too.
func (t *Turns) HasRoomIn(win *Window) bool {
	if win.Credit != nil {
		return t.hasCreditFor(win)
	}
	return win.Load-win.Stage.overlooked() < t.SizeOf(win)
}

// SizeOf returns the weight that a window which has no credit may hold now.
func (t *Turns) SizeOf(win *Window) int {
	switch {
	case win.OfAll:
		return t.sharedSize(win, leastOfAllCrossings, 3) // less, since a take-back queues too
	case win.Stage != nil:
		return t.sharedSize(win, win.Stage.Least, 1)
	case win.Pressure == nil:
		return t.sharedSize(win, LeastHeavy, 2)
	case win.Count >= MostCrossings:
		return 0
	}
	return t.sharedSize(win, win.Pressure.least(t.Now), 2)
}

// StuckAfter is how long a window may go without an answer before that is taken for an outage.
func (t *Turns) StuckAfter(win *Window) time.Duration {
	usual := t.Config.Timeout / 4
	if win.Stage != nil { // each of two nodes saves it in turn
		usual *= 2
	}
	if t.MakeACrowd(t.Waiting) || t.Now < t.Overload.CrowdedUntil { // a window that holds one request moves once in that time
		return max(usual, min(2*win.answerTime(), t.Config.Timeout))
	}
	return usual
}

func (win *Window) answerTime() time.Duration {
	if win.Credit != nil {
		return win.Credit.answerTime
	}
	return win.pace.answerTime
}

// IsFull reports whether a newcomer has to wait.
func (t *Turns) IsFull(win *Window) bool { return win.Waiting > 0 || !t.HasRoomIn(win) }

// Burden adds a request's weight.
func (win *Window) Burden(weight int, now host.Instant) {
	win.hold(weight, now)
	win.Count++
	if c := win.Credit; c != nil {
		c.Gate.hold(weight, now)
	}
	for _, sum := range win.Stage.Sums() {
		sum.Burden(weight, now)
		sum.Stage.attribute(win.Stage, weight)
	}
}

func (win *Window) hold(weight int, now host.Instant) {
	if win.Load == 0 {
		win.MovedAt = now
	}
	win.Load += weight
}

// Lighten undoes Burden, and has the window's line served at the end of the round.
func (t *Turns) Lighten(win *Window, weight int) {
	for _, sum := range win.Stage.Sums() {
		t.Lighten(sum, weight)
		sum.Stage.attribute(win.Stage, -weight)
	}
	win.Count--
	t.release(win, weight)
	if c := win.Credit; c != nil {
		t.release(&c.Gate, weight)
	}
}

func (t *Turns) release(win *Window, weight int) {
	win.Load -= weight
	if win.Waiting > 0 && !win.opened {
		win.opened, t.Opened = true, append(t.Opened, win)
	}
}

// NoteMoved counts an answer, by which the window grows.
func (t *Turns) NoteMoved(win *Window, weight int, took time.Duration) {
	// The first answer after a stall may be to the youngest request. Its own time would make the lump that follows look like a pace.
	p, gap := &win.pace, t.Now.Sub(win.MovedAt)
	p.answerTime, win.MovedAt = t.blend(p.answerTime, max(took, gap), gap), t.Now
	p.done.Add(weight, t.Now, p.span(t))
	win.Done.Add(weight, t.Now, t.Period())
	for _, sum := range win.Stage.Sums() {
		t.NoteMoved(sum, weight, took)
	}
}

// replySizes has the bit length of about the largest recent reply, for each kind of request.
type replySizes [2 * partmap.Slots]uint8

// Kind tells the reads of a slot from its writes, and from those of other slots in its database.
type Kind uint16

// KindOf returns that of a slot's reads, or of its writes.
func KindOf(slot int, writes bool) Kind {
	if writes {
		return Kind(slot%partmap.Slots*2 + 1)
	}
	return Kind(slot % partmap.Slots * 2)
}

// Slot is that of a kind in database 0.
func (k Kind) Slot() int { return int(k / 2) }

func (s *replySizes) Note(k Kind, bytes int) {
	s[k] = uint8(max(bits.Len(uint(bytes)), int(s[k])-1))
}

// Weigh returns the weight of a request of so many bytes.
func (t *Turns) Weigh(k Kind, bytes int) int { return RequestBytes + bytes + 3<<t.ReplySizes[k]/4 }

// OfCrossings reports whether it is a home's, or that of all homes.
func (win *Window) OfCrossings() bool { return win.OfAll || win.OfHome }

// IsCrowded reports whether a crowd waits for a window through which others get.
func (t *Turns) IsCrowded(win *Window) bool {
	return t.MakeACrowd(win.Waiting) && t.MayRefuse() && t.Now.Sub(win.MovedAt) < t.StuckAfter(win)
}
