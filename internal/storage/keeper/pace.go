package keeper

import (
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// A checkpoint writes paceRatio times as fast as the journal, but no slower than leastPace bytes a second.
	paceRatio = 1.5
	leastPace = 128 << 20
	// paceStep is how much it writes between looks at the clock.
	paceStep  = 256 << 10
	paceSleep = 500 * time.Microsecond
)

// pace spreads a checkpoint over most of the time until the next.
//
// At full speed it fills the disk's queue, and each of the journal's syncs then waits for several
// milliseconds of its writes. That was a tenth of all syncs, and so set the 99th percentile.
type pace struct {
	keeper       *Keeper
	began        host.Instant
	journaled    int64 // Journal.Written when it began
	done, looked int64
}

func (k *Keeper) newPace() *pace {
	return &pace{keeper: k, began: k.Host.Now(), journaled: k.Journal.Written()}
}

// step counts work, in bytes written, and returns once it is time for more.
func (p *pace) step(bytes int) {
	if p.done += int64(bytes); p.done-p.looked < paceStep {
		return
	}
	for p.looked = p.done; p.early(); {
		p.keeper.Host.Sleep(paceSleep)
	}
}

func (p *pace) early() bool {
	k := p.keeper
	if k.stopped.Load() || k.Journal.Used() > k.Journal.Size()/2 || k.Journal.Congested() {
		return false
	}
	return float64(p.done) > max(paceRatio*float64(k.Journal.Written()-p.journaled), leastPace*k.Host.Now().Sub(p.began).Seconds())
}
