package sweep

import (
	"cmp"
	"time"

	"example.com/baton/internal/storage/record"
)

// Some clients, such as node-redis, take each next node of a scan from their latest map. So they never ask a node that
// has lost all its slots, and the last node that they do ask may already have passed over those. A cursor therefore
// says when its scan began. If such a departure or a restart has come since, the scan goes once more over what has moved.
//
// It says that with the low 16 bits of a stamp, which grows with the clock and with each map. So stamps order a scan
// against every map, also across a restart, and their difference is no less than the scan's age.

const (
	stampTick = 4 * time.Second
	// ticksPerMap keeps that order though two threads, or two runs, read the clock on either side of a tick.
	ticksPerMap = 2
	// longestScan is the age of one that repeats, since that has given up its first stamp.
	longestScan = 31 * time.Hour
)

// paged is the Sweeper of SCAN.
type paged interface {
	// Cursors returns the request's, and the reply's once the page is done.
	Cursors() (given, next uint64)
	Stamp(present uint16) uint16
	Repeat(stamp uint16)
	Repeats() bool
}

// EndsLongScan reports whether a sweep that has succeeded is the last of several pages. The node should then catch up
// with the map before it answers, since the client may have.
func (w *Sweep) EndsLongScan() bool {
	page, isScan := w.Sweeper.(paged)
	if !isScan || w.Only() {
		return false
	}
	given, next := page.Cursors()
	return given != 0 && next == 0
}

// stamps returns the present stamp by a map, and the first since the last departure or restart.
func (w *Sweep) stamps(t *tenures) (present, first uint64) {
	clockMs := w.x.Env.ClockMs(w.x.Host.Now())
	present = uint64(clockMs/stampTick.Milliseconds()) + ticksPerMap*t.Index
	if clockMs != 0 {
		t.firstStamp.CompareAndSwap(0, present)
	}
	return present, min(present, cmp.Or(t.firstStamp.Load(), present))
}

// age returns how long ago a scan may have begun.
func (w *Sweep) age(page paged) time.Duration {
	present, _ := w.stamps(w.tenures)
	ticks := uint16(present) - page.Stamp(uint16(present))
	switch given, _ := page.Cursors(); {
	case given == 0:
		return 0
	case page.Repeats():
		return longestScan
	}
	return (time.Duration(ticks) + 1) * stampTick
}

func (w *Sweep) mindDepartures() {
	page, isScan := w.Sweeper.(paged)
	if !isScan || w.Only() || w.Spec.Name != "scan" {
		return
	}
	if _, next := page.Cursors(); next != 0 {
		return
	}
	present, first := w.stamps(w.service.tenures.Load())
	if ticks := uint16(present) - page.Stamp(uint16(present)); uint64(ticks) > present-first {
		page.Repeat(uint16(present))
		w.reply.Buf = nil
	}
}

// hasCovered reports whether the sweep is such a repeat, and a partition has not moved since the scan began.
func (w *Sweep) hasCovered(p record.PartitionID) bool {
	page, isScan := w.Sweeper.(paged)
	return isScan && !w.Only() && page.Repeats() && (w.tenures.began[p] == 0 || w.tenures.began[p] < w.since)
}
