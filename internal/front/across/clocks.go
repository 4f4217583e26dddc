package across

// A partition's time is its active's steady clock, less a lag that a change of active leaves (replica/clock). So a
// time that crosses to another partition must move by their difference, or a life could be cut short.

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// lendersClock is what a grant says of time, besides that of the loan.
type lendersClock struct {
	arrivedMs, leftMs int64 // its node's clock when the petition came, and when the grant went
	lagMs             int64 // of the partition
	toldUs            int64 // the partition's latest TIME
}

func (k *lendersClock) append(b []byte) []byte {
	return record.AppendNumbers(b, uint64(k.arrivedMs), uint64(k.leftMs), uint64(k.lagMs), uint64(k.toldUs))
}

func readLendersClock(f *record.Fields) lendersClock {
	return lendersClock{int64(f.Number()), int64(f.Number()), int64(f.Number()), int64(f.Number())}
}

// readToldUs takes the home's latest TIME from the end of a message. An older node sends none.
func readToldUs(f *record.Fields) int64 {
	if len(f.Rest) == 0 {
		return 0
	}
	return int64(f.Number())
}

func (o *Office) clockMs() int64 { return o.env.ClockMs(o.env.Host.Now()) }

// aheadOf is how far a lender's time is ahead of the home's, by which it was asked at askedMs and its grant came at cameMs.
// The nodes' clocks are taken to be as nearly in step as the two messages allow.
func (g *grant) aheadOf(askedMs, cameMs, homesLagMs int64) int64 {
	least, most := max(g.timeMs, g.leftMs-g.lagMs)-cameMs-1, g.arrivedMs-g.lagMs-askedMs+1
	return max(min(homesLagMs-g.lagMs, most), least)
}

// shiftTimes is record.ShiftDeadlines, which also moves the times of deliveries.
func shiftTimes(run []byte, byMs, earliestDeadline int64) []byte {
	if byMs != 0 {
		run = timeline.MoveTimes(run, func(_ []byte, ms int64) int64 { return ms + byMs })
	}
	return record.ShiftDeadlines(run, byMs, earliestDeadline)
}
