package admit

import (
	"slices"
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// The windows of heavy requests and of crossings have no credit, since they are bounded by more than one node's pace. But
// the workers of all gateways have them, and together those must hold no more than one worker's would alone.
//
// So each has only its part of the least size, by the number of links that report to a node. It grows by what it gets
// answered in a few periods, and those amounts add up to the cluster's pace. It always has room for one request.

// savesInTrip is how many a crossing may need, one after another.
const savesInTrip = 3

// sharing is what a worker's nodes have lately said of their other links.
type sharing struct {
	// Reported says that the cluster's level has reports. Without them, a worker takes itself to be alone.
	Reported bool
	wantedAt host.Instant // when such a window last took a request
	// The answers have come since firstAt, with no gap of once.LinkMemory.
	firstAt, heardAt host.Instant
	// These are the greatest in the answers since then, and in those before.
	since           host.Instant
	current, former once.Room
	saves           saveTimes
	unsized         []*Window // that clients have waited for while nothing was known
}

// NoteShared is called when a window that has no credit takes a request. The links then report, busy or not.
func (t *Turns) NoteShared() { t.Sharing.wantedAt = t.Now }

// WantsReports reports that this has lately been so.
func (t *Turns) WantsReports() bool {
	return t.Sharing.wantedAt != 0 && t.Now.Sub(t.Sharing.wantedAt) < reportTime
}

func (t *Turns) hearOfSharers(room once.Room) {
	s := &t.Sharing
	if _, known := t.links(); !known {
		s.firstAt, s.current, s.saves = t.Now, once.Room{}, saveTimes{t.Now, [...]time.Duration{room.Saving, room.Saving, room.Saving}}
	}
	if t.Now.Sub(s.since) >= 2*reportTime {
		s.since, s.former, s.current = t.Now, s.current, once.Room{}
	}
	s.saves.note(room.Saving, t)
	s.heardAt, s.current.Links, s.current.Saving = t.Now, max(s.current.Links, room.Links), max(s.current.Saving, room.Saving)
	for _, win := range s.unsized {
		t.release(win, 0)
	}
	s.unsized = nil
}

// noteUnsized is given a full window, which may have room once the sharers are known.
func (t *Turns) noteUnsized(win *Window) {
	s := &t.Sharing
	if _, known := t.links(); !known && s.Reported && win.Credit == nil && !slices.Contains(s.unsized, win) {
		s.unsized = append(s.unsized, win)
	}
}

// sharers returns how many workers divide a least size.
func (t *Turns) sharers() int {
	links, known := t.links()
	if !known && t.Sharing.Reported { // all may be beginning at once
		return assumedLinks
	}
	return t.Sharing.atLeast(links)
}

// atLeast corrects a node's count of links. If others have just begun to report too, more are likely to follow.
func (s *sharing) atLeast(links int) int {
	if links > 1 && s.heardAt.Sub(s.firstAt) < reportTime/2 {
		return max(links, assumedLinks)
	}
	return links
}

// undersizedUntil returns until when a window was sized for more sharers than there are. Its pace was no measure then.
func (t *Turns) undersizedUntil(win *Window) host.Instant {
	if links, _ := t.links(); win.Credit == nil && 1 < links && links < assumedLinks {
		return t.Sharing.firstAt.Add(reportTime / 2)
	}
	return 0
}

// links returns the most that a node has lately counted, or else 1.
func (t *Turns) links() (n int, known bool) {
	s := &t.Sharing
	if s.heardAt == 0 || t.Now.Sub(s.heardAt) >= once.LinkMemory {
		return 1, false
	}
	return max(s.current.Links, s.former.Links, 1), true
}

// pace is how fast a window's requests are answered.
type pace struct {
	answerTime time.Duration // a moving mean
	// done is measured over that time, if it is longer than a period. Slow answers come in one lump, which is no measure
	// of a period's work.
	done Meter
}

func (p *pace) span(t *Turns) time.Duration {
	return min(max(p.answerTime, t.Period()), t.Config.Timeout)
}

// sharedSize returns a window's part of a least size, and what it gets answered in some periods and the time for saves.
func (t *Turns) sharedSize(win *Window, least, periods int) int {
	s, span := &t.Sharing, win.pace.span(t)
	target := time.Duration(periods)*t.Period() + min(savesInTrip*t.trusted(max(s.current.Saving, s.former.Saving)), t.Config.Timeout/3)
	grown := float64(win.pace.done.Add(0, t.Now, span)) * float64(target) / float64(span)
	return min(max(least/t.sharers(), 1)+int(grown), mostHeavy)
}
