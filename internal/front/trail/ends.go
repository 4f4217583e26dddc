package trail

import (
	"bytes"
	"slices"
)

// A connection that starts no more commands may still be owed elements, while any amount of input arrives and is dropped.
// So its trail stays whole without that input, and no longer advances. A successor gives the same replies, and then closes it.

// refusing is the kind of record that Refuse logs. Its body is the input of the commands that had begun.
const refusing = 6 << 29

// standIn takes the place of a refused command, whose reply does not depend on what it was.
const standIn = "x\n"

func (t *Trail) keepsInput() bool { return t.whole && t.start.end == 0 }

// EndInput says that the connection will not even look at its unstarted input, or any more. It accepts nil.
func (t *Trail) EndInput(unstarted int) {
	if t != nil && t.keepsInput() {
		next := t.start
		next.end = max(t.Mark(unstarted).Input, next.kept())
		t.publish(next)
	}
}

// Refuse says that every command from the unstarted input on gets one and the same error. It accepts nil.
func (t *Trail) Refuse(unstarted int) {
	if t == nil || !t.keepsInput() || t.refuses {
		return
	}
	at := t.Mark(unstarted).Input
	t.log(at, refusing, t.tape(&t.shared.input, t.start.input).get(t.start.Input, at))
	t.refuses = t.whole
	t.Skipped(0, unstarted)
}

// Skipped drops the input of the commands that have been refused, of which there are so many in all. It accepts nil.
func (t *Trail) Skipped(commands uint64, unstarted int) {
	if t != nil && t.refuses && t.keepsInput() {
		next := t.start
		next.skippedTo, next.skipped = t.Mark(unstarted).Input, commands
		next.input = t.unspill(&t.shared.input, next.input, next.skippedTo, t.read)
		t.publish(next)
	}
}

// restoreRefused is given the body of such a record.
func (r *Remains) restoreRefused(begun []byte, from *start) {
	if r.Refuses, r.RefusesAt, r.Unsettled = true, uint64(len(begun)), true; from.skippedTo != 0 {
		r.Input = slices.Concat(begun, bytes.Repeat([]byte(standIn), int(from.skipped)), r.Input)
	}
}
