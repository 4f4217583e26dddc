package timeline

import (
	"iter"
	"slices"
	"strconv"

	"example.com/baton/internal/storage/record"
)

// Consumers of changes never see rows. They get steps, each a verb and its arguments as text, which docs/streams.md lists.

// The verbs that set a row.
const (
	StepEntry    = "entry"
	StepHead     = "head"
	StepGroup    = "group"
	StepConsumer = "consumer"
	StepPending  = "pending"
)

// The verbs that remove.
const (
	StepDelete  = "delete"
	StepTrim    = "trim"
	StepDestroy = "destroy"
	StepDismiss = "dismiss"
	StepAck     = "ack"
)

var (
	setVerbs    = [...]string{Entry: StepEntry, Head: StepHead, Group: StepGroup, Consumer: StepConsumer, Pending: StepPending}
	removeVerbs = [...]string{Entry: StepDelete, Group: StepDestroy, Consumer: StepDismiss, Pending: StepAck}
)

// Steps yields those of a change, with times of day by a steady clock that is so far ahead. Each is new, but shares c's memory.
func Steps(c *record.Change, skewMs int64) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		if c.Op == record.Cut { // of any rows but entries, it goes with a "destroy"
			_, last, _ := record.CutEnds(c.Value)
			if r := Parse(last, nil); r.Kind == Entry {
				yield([][]byte{[]byte(StepTrim), r.ID.Append(nil)})
			}
			return
		}
		for m := range record.Members(c.Value) {
			r := Parse(m.Name, m.Value)
			if r.Shift(-skewMs); r.Kind < Owned && !yield(r.Step(m.Removed)) {
				return
			}
		}
	}
}

// Step returns the one that sets or removes a row, other than an Owned one.
func (r *Row) Step(removed bool) [][]byte {
	step := append(make([][]byte, 0, 6), []byte(setVerbs[r.Kind]))
	switch r.Kind {
	case Entry:
		step = append(step, r.ID.Append(nil))
	case Group:
		step = append(step, r.Group)
	case Consumer:
		step = append(step, r.Group, r.Consumer)
	case Pending:
		step = append(step, r.Group, r.ID.Append(nil))
	}
	if removed {
		step[0] = []byte(removeVerbs[r.Kind])
		return step
	}
	number := func(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
	switch r.Kind {
	case Entry:
		return slices.AppendSeq(step, r.Fields.All())
	case Head:
		return append(step, r.ID.Append(nil), number(r.Count), r.MaxDeleted.Append(nil))
	case Group:
		return append(step, r.ID.Append(nil), number(r.Count))
	case Consumer:
		return append(step, number(r.SeenMs), number(r.ActiveMs))
	}
	return append(step, r.Consumer, number(r.SeenMs), number(r.Count))
}

// RowOf undoes Step, for one that sets a row.
func RowOf(step [][]byte) Row {
	id := func(i int) ID {
		id, _ := ParseID(step[i], 0)
		return id
	}
	number := func(i int) int64 {
		n, _ := strconv.ParseInt(string(step[i]), 10, 64)
		return n
	}
	switch string(step[0]) {
	case StepEntry:
		return Row{Kind: Entry, ID: id(1), Fields: AppendFields(nil, step[2:])}
	case StepHead:
		return Row{Kind: Head, ID: id(1), Count: number(2), MaxDeleted: id(3)}
	case StepGroup:
		return Row{Kind: Group, Group: step[1], ID: id(2), Count: number(3)}
	case StepConsumer:
		return Row{Kind: Consumer, Group: step[1], Consumer: step[2], SeenMs: number(3), ActiveMs: number(4)}
	}
	return Row{Kind: Pending, Group: step[1], ID: id(2), Consumer: step[3], SeenMs: number(4), Count: number(5)}
}

// EventName names a change's key event after its first row. Deliveries and acknowledgements have none, as in Redis.
func EventName(c *record.Change) string {
	if c.Op == record.Cut {
		if first, _, _ := record.CutEnds(c.Value); Parse(first, nil).Kind == Entry {
			return "xtrim"
		}
		return ""
	}
	m, rest, _ := record.CutMember(c.Value)
	switch kind := Parse(m.Name, nil).Kind; {
	case m.Removed:
		return map[Kind]string{Entry: "xdel", Group: "xgroup-destroy", Consumer: "xgroup-delconsumer"}[kind]
	case kind == Entry:
		return "xadd"
	case len(rest) > 0 && kind <= Group: // a new group comes with the Head
		return "xgroup-create"
	case kind == Head:
		return "xsetid"
	case kind == Group:
		return "xgroup-setid"
	}
	return ""
}
