// Package tryout switches designs on and off from one trial of the failover benchmark to the next.
package tryout

import (
	"math/bits"
	"os"
	"sync/atomic"
	"time"
)

// The switches.
const (
	SmallCatchUp = 1 << iota
	SmallWaves
	MoreGarbage
	NoOffers
	LongStreamDelay
	ShortTurns
)

var (
	path    = os.Getenv("REMEDY_FILE") // holds the trial's number, as one byte
	current atomic.Uint32
)

func init() {
	if path == "" {
		return
	}
	current.Store(switches(number()))
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			current.Store(switches(number()))
		}
	}()
}

func number() byte {
	b, _ := os.ReadFile(path)
	return append(b, 0)[0]
}

// switches goes through half of all combinations in 32 trials.
func switches(n byte) uint32 {
	five := uint32(n) * 13 % 32
	five ^= five >> 2
	return five | uint32(bits.OnesCount32(five)%2)<<5
}

// On reports whether a switch is.
func On(s uint32) bool { return current.Load()&s != 0 }

// Next moves all processes on to the next trial of an event, and returns its switches.
func Next(event string) uint32 {
	b, _ := os.ReadFile(path + event)
	next := []byte{append(b, 0)[0] + 1}
	_, _ = os.WriteFile(path+event, next, 0o600), os.WriteFile(path, next, 0o600)
	return switches(next[0])
}
