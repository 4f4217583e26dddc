package trail

// A subscriber's output has pushes between its replies. A successor repeats only the replies, so the log says where the
// pushes are. Their record has a place in the output instead of a command.

const pushed = 5 << 29

// Pushed logs some whole pushes, which are to be written after so many more bytes.
func (t *Trail) Pushed(after int, pushes []byte) { t.log(t.written+uint64(after), pushed, pushes) }

// FinishPush has the rest of a predecessor's push written ahead of any other output.
func (t *Trail) FinishPush(rest []byte) { t.restOfPush = rest }

// discountPush is given a push at a place in the output, and the places between which r.Written may count pushes.
func (r *Remains) discountPush(push []byte, at, from, to uint64) {
	if from <= at && at <= to { // one that is next counts as begun, since it may be the rest of another
		sent := min(uint64(len(push)), to-at)
		r.Written -= sent
		r.RestOfPush = push[sent:]
	}
}
