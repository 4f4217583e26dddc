package controller

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// fence is the map's last, and what the voters have said of it.
//
// It is outwaited once a majority have all held it through one span that is longer than a permit. The time since its
// commit would not do, since a voter that restarts may forget it, and prolong the permits (agent/words.go).
type fence struct {
	index     uint64
	witnesses map[partmap.NodeID]span
	stage     fenceStage
}

type fenceStage uint8

const (
	raised  fenceStage = iota
	awaited            // by some decision
	outwaited
)

type span struct{ from, to host.Instant }

func (f *fence) note(m *partmap.Map) {
	if f.index != m.Fence || f.witnesses == nil {
		*f = fence{index: m.Fence, witnesses: map[partmap.NodeID]span{}}
	}
	if f.stage == awaited && f.witnessed(m.Voters()) {
		f.stage = outwaited
	}
}

// Witness takes a voter's word that one boot of it held a fence throughout a span.
func (c *Controller) Witness(id partmap.NodeID, fence uint64, from, to host.Instant) {
	if c.AwaitsWitnesses() && c.fence.index == fence {
		c.fence.witnesses[id], c.dirty = span{from, to}, true
	}
}

// AwaitsWitnesses reports that all the voters should be asked for their word.
func (c *Controller) AwaitsWitnesses() bool { return c.fence.stage == awaited }

func (f *fence) witnessed(voters []partmap.NodeID) bool {
	return slices.ContainsFunc(voters, func(last partmap.NodeID) bool {
		end, held := f.witnesses[last].to, 0
		for _, id := range voters {
			if s, ok := f.witnesses[id]; ok && s.to >= end && end.Sub(s.from) >= timing.Outwait(timing.PermitTime) {
				held++
			}
		}
		return 2*held > len(voters)
	})
}

// outwait reports whether every node that lacks the last fence has stopped serving. If not, it has the voters asked.
func (d *draft) outwait() bool {
	d.fence.stage = max(d.fence.stage, awaited)
	return d.fence.stage == outwaited
}

// spaceChanges reports whether the electorate may change. The witnesses of a later fence meet any majority of the
// voters from one change before, but not from two. So either the last fence is outwaited first, or so few lack it
// that they would be no majority of those voters even with one more that forgot it. Before the layout, no node serves.
func (d *draft) spaceChanges() bool {
	if !d.before.LaidOut() {
		return true
	}
	electorate, logged := d.before.Electorate(), d.Logged(d.before.Fence)
	lacking := 0
	for _, id := range electorate {
		if id != d.before.NewVoter && !slices.Contains(logged, id) {
			lacking++
		}
	}
	if lacking < max(1, (len(electorate)-1)/2) {
		return true
	}
	d.again = min(d.again, d.now.Add(d.Timing.Beat))
	return d.outwait()
}

// fenceOff takes the partitions' actives away. It reports whether that was long enough ago for every node that has not
// heard of it to have stopped serving.
func (d *draft) fenceOff(choices []choice) (stopped bool) {
	stopped = d.outwait()
	for _, c := range choices {
		if e := d.m.Entries[c.partition]; e.Epoch != 0 && !e.Fenced() {
			fenced := e.Fence()
			if slices.ContainsFunc(e.Set, d.m.Live) { // with damaged copies, to which it would fail over
				fenced.Set = partmap.Placeholders(e.Set)
			}
			d.Changes = append(d.Changes, partmap.Change{Partition: c.partition, Entry: fenced})
			d.forced[c.partition], stopped = true, false
		}
	}
	return stopped
}
