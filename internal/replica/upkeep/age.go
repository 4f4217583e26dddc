package upkeep

import "time"

// Age is how soon a deleted value must have left the node's disk, or 0 for no limit. keeper/age.go says how it is kept.
type Age time.Duration

// Step is the unit in which the work is timed.
func (a Age) Step() time.Duration { return time.Duration(a) / 8 }

// DueMs is the time of the newest records that should be removed now.
func (a Age) DueMs(nowMs int64) int64 { return nowMs - 6*a.Step().Milliseconds() }

// Due reports whether the limit calls for the removal of something of an age.
func (a Age) Due(age time.Duration) bool { return a != 0 && age.Milliseconds() >= -a.DueMs(0) }

// AgeAt returns the age of a time at a present, or 0 if that is not known.
func AgeAt(timeMs, nowMs int64) time.Duration {
	if nowMs == 0 {
		return 0
	}
	return time.Duration(nowMs-timeMs) * time.Millisecond
}
