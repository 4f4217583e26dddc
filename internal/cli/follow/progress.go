package follow

import (
	"maps"
	"slices"

	"example.com/baton/changes"
)

// maxMarks bounds the memory that a slow reader costs. Past it, later events share the last mark.
const maxMarks = 256

// progress follows events from when they are printed, past when the reader takes them, to when
// their positions are saved.
type progress struct {
	marks []mark // not yet taken, in the order printed
	taken latest // and not yet saved
}

// A mark is a place in the output, and the events that end between the mark before and there.
type mark struct {
	offset int64
	events latest
}

// latest holds each partition's last event, without its changes.
type latest map[int]changes.Event

func (p *progress) printed(e *changes.Event, offset int64) {
	if n := len(p.marks); n == 0 || n < maxMarks && p.marks[n-1].offset < offset {
		p.marks = append(p.marks, mark{events: latest{}})
	}
	last, bare := &p.marks[len(p.marks)-1], *e
	bare.Changes = nil
	last.offset, last.events[e.Partition] = offset, bare
}

// advance notes that the reader has taken the output up to an offset.
func (p *progress) advance(offset int64) {
	if p.taken == nil {
		p.taken = latest{}
	}
	for ; len(p.marks) > 0 && p.marks[0].offset <= offset; p.marks = p.marks[1:] {
		maps.Copy(p.taken, p.marks[0].events)
	}
}

// forget drops a partition's events, so that none of their positions is saved.
func (p *progress) forget(partition int) {
	delete(p.taken, partition)
	for _, m := range p.marks {
		delete(m.events, partition)
	}
}

func (p *progress) waiting() bool            { return len(p.marks) > 0 }
func (p *progress) unsaved() []changes.Event { return slices.Collect(maps.Values(p.taken)) }
func (p *progress) saved()                   { clear(p.taken) }
