package follow

// A batch that failed may have been applied all the same, and is sent again. A sink drops a change that it has had by
// its sequence. The other lines have none of their own, so the sender makes them harmless to repeat:
//
//   - A batch that starts a partition afresh, with a rollback or a snapshot, repeats all that follows too.
//   - Otherwise it has only one kind of line for the partition. A snapshot's end that came again would let changes in again.
//   - A snapshot's lines set things, but for the patches that add to a large list. If those come again without their put,
//     the list is then sent once more from that put. A Redis stream counts as a list here.

import (
	"context"
	"maps"
	"slices"

	"example.com/baton/changes"
)

// repeatable returns how many of the lines may go in one batch.
func repeatable(lines []Line) int {
	first := map[int]changes.Kind{}
	for i, line := range lines {
		e := line.Event
		switch kind, seen := first[e.Partition]; {
		case e.Kind == changes.KindEnd:
		case !seen:
			first[e.Partition] = e.Kind
		case kind != e.Kind && kind != changes.KindRollback && kind != changes.KindSnapshotBegin:
			return i
		}
	}
	return len(lines)
}

// linesWithin returns how many of the lines fit in so many bytes, or 1.
func linesWithin(lines []Line, bytes int) int {
	for i, line := range lines {
		if bytes -= len(line.Text); bytes < 0 {
			return max(i, 1)
		}
	}
	return len(lines)
}

// openLists has, for each partition whose last line was part of a list in a snapshot, all of that list's lines.
type openLists map[int][]Line

// note takes a batch, and returns the lists that it goes on with, from their start to where it leaves them.
func (o openLists) note(lines []Line) (split [][]Line) {
	continued, begun := map[int][]Line{}, map[int]bool{}
	for _, line := range lines {
		p := line.Event.Partition
		switch c := line.Change; {
		case line.Event.Kind != changes.KindSnapshot || c.Type != changes.TypeList && c.Type != changes.TypeStream:
			delete(o, p)
			begun[p] = true
		case c.Op == changes.OpPut:
			o[p], begun[p] = []Line{line}, true
		default:
			if o[p] = append(o[p], line); !begun[p] {
				continued[p] = o[p]
			}
		}
	}
	for _, p := range slices.Sorted(maps.Keys(continued)) {
		split = append(split, continued[p])
	}
	return split
}

// deliver sends a batch, and mends the lists that its being repeated may have made too long.
func (s *sender) deliver(ctx context.Context, lines []Line) error {
	repeated, err := s.send(ctx, lines)
	for _, list := range s.lists.note(lines) {
		if repeated && err == nil {
			err = s.resend(ctx, list)
		}
	}
	return err
}

// resend sends a list in batches of the usual size, and starts again if one of those is repeated too. In the end it sends
// the list as one batch, since a sink that often fails might never take them all at the first try.
func (s *sender) resend(ctx context.Context, list []Line) error {
	const triesInParts = 12
	for sent, tries := 0, 0; sent < len(list); {
		n := len(list)
		if tries < triesInParts {
			n = linesWithin(list[sent:], s.limit)
		}
		switch repeated, err := s.send(ctx, list[sent:sent+n]); {
		case err != nil:
			return err
		case repeated && sent > 0:
			sent, tries = 0, tries+1
		default:
			sent += n
		}
	}
	return nil
}
