package command

import (
	"time"

	"example.com/baton/internal/platform/stats"
)

// Tally counts one worker's traffic. Only that worker may call Called, Looked, Took and Publish.
type Tally struct {
	hits, misses, short uint64 // since Publish
	counts              stats.Counters
}

// The places of a Tally's counts. Each command's calls and nanoseconds follow them.
const (
	hitsAt = iota
	missesAt
	shortAt
	bytesInAt
	bytesOutAt
	commandsAt
)

// NewTally returns a Tally of nothing.
func NewTally() Tally { return Tally{counts: stats.NewCounters(commandsAt + 2*len(All()))} }

func (s *Spec) callsAt() int { return commandsAt + 2*s.number }
func (s *Spec) timeAt() int  { return s.callsAt() + 1 }

// Called counts one call of a command.
func (t *Tally) Called(s *Spec) { t.counts.Add(s.callsAt(), 1) }

// CalledShort is Called for one that has taken the short way.
func (t *Tally) CalledShort(s *Spec) {
	t.Called(s)
	t.short++
}

// WentShort says that so many calls, which are counted already, have taken the short way.
func (t *Tally) WentShort(calls int) { t.short += uint64(calls) }

// Glanced is CalledShort and Looked, for a read of one key.
func (t *Tally) Glanced(s *Spec, found bool) {
	t.CalledShort(s)
	if found {
		t.hits++
	} else {
		t.misses++
	}
}

// Looked counts the keys that reads found, and those that they did not.
func (t *Tally) Looked(hits, misses uint32) {
	t.hits += uint64(hits)
	t.misses += uint64(misses)
}

// Took adds to a command's time.
func (t *Tally) Took(s *Spec, d time.Duration) { t.counts.Add(s.timeAt(), uint64(max(d, 0))) }

// Publish lets other threads see what has been counted.
func (t *Tally) Publish() {
	t.counts.AddNow(hitsAt, t.hits)
	t.counts.AddNow(missesAt, t.misses)
	t.counts.AddNow(shortAt, t.short)
	t.hits, t.misses, t.short = 0, 0, 0
	t.counts.Publish()
}

// Received counts bytes from a client. It goes with a system call, so it needs no Publish.
func (t *Tally) Received(bytes int) { t.counts.AddNow(bytesInAt, uint64(bytes)) }

// Sent is Received for bytes to a client.
func (t *Tally) Sent(bytes int) { t.counts.AddNow(bytesOutAt, uint64(bytes)) }

// Traffic is the sum of some Tallies.
type Traffic struct {
	Hits, Misses      uint64
	BytesIn, BytesOut uint64
	Short             uint64  // the calls that took the short way
	Commands          []Calls // those that have been called, in the table's order
}

// Calls is how much one command has been used.
type Calls struct {
	Name  string
	Count uint64
	Time  time.Duration
}

// AddUp sums the workers' tallies.
func AddUp[W interface{ Tally() *Tally }](workers []W) Traffic {
	sum := func(i int) (n uint64) {
		for _, w := range workers {
			n += w.Tally().counts.Load(i)
		}
		return n
	}
	t := Traffic{Hits: sum(hitsAt), Misses: sum(missesAt), Short: sum(shortAt), BytesIn: sum(bytesInAt), BytesOut: sum(bytesOutAt)}
	for _, s := range All() {
		if n := sum(s.callsAt()); n > 0 {
			t.Commands = append(t.Commands, Calls{s.Name, n, time.Duration(sum(s.timeAt()))})
		}
	}
	return t
}

// Total counts the calls of all commands.
func (t Traffic) Total() (calls uint64) {
	for _, c := range t.Commands {
		calls += c.Count
	}
	return calls
}
