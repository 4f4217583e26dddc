package tables

import "example.com/baton/internal/storage/record"

// Numbered names one write.
type Numbered struct {
	User   string
	ID     record.RequestID
	Number uint64
	Floor  uint64 // the id's lowest number that the client has no answer for
	// Harmless says that its user cannot write. Running it twice then does no harm, so no reply is stored.
	Harmless bool
	Empty    bool // it has no commands
	// Counts says that its reply is to get the homes' counts of its mail, so a repeat has a receipt even once that is posted.
	Counts bool
}

// Turn says what becomes of a numbered write.
type Turn uint8

// The turns.
const (
	Runs      Turn = iota // its number is the next
	RunsAgain             // it is Harmless, and runs with no outcome
	Repeated              // its number has been used, and it gets that reply, which is empty if it was skipped
	Gone                  // its id is unknown, or the partition has lost writes that were answered
	OutOfTurn             // an earlier number has yet to run, or it is below a floor
)

// closed is the last reply of an id that runs no more writes, but still repeats its earlier replies, which may hold
// elements. As a reply it needs no new format, and is true for a release that passes it on.
const closed = "-UNKNOWN The write was sent before a promotion, and may have run only on the former primary\r\n"

// Closing returns the outcome that closes an id.
func (rs *IDs) Closing(id record.RequestID) record.Outcome {
	q := rs.byID.find(id)
	return record.Outcome{Step: record.Ran, ID: id, Number: q.next(), Floor: q.first, Text: []byte(closed)}
}

// endsBefore reports whether an id, which may be nil, neither runs a number nor knows what became of it.
func (q *requester) endsBefore(number uint64) bool {
	return q == nil || q.expired != 0 || len(q.replies) > 0 && q.replies[len(q.replies)-1].Text == closed && number+1 >= q.next()
}

// TurnOf looks a numbered write up. The reply is that of one which is Repeated.
func (rs *IDs) TurnOf(n *Numbered) (Turn, *Reply) {
	q := rs.byID.find(n.ID)
	ended := q.endsBefore(n.Number)
	gone := ended || q.user.Value() != n.User || n.Floor > q.next()
	switch {
	case n.Harmless && (ended && !n.Empty || !gone && n.Number < q.next() && (n.Number < q.first || q.replies[n.Number-q.first].Text == "")):
		return RunsAgain, nil
	case gone, n.Floor <= n.Number && n.Number < q.first && len(q.replies) > 0 && q.replies[0].Text == "":
		// The second is a request from while its user could not write. It was forgotten before its client had the answer.
		return Gone, nil
	case n.Number < max(q.first, n.Floor) || n.Number > q.next() || n.Number-n.Floor >= record.Window:
		return OutOfTurn, nil
	case n.Number < q.next():
		return Repeated, &q.replies[n.Number-q.first]
	}
	return Runs, nil
}

// FreedBytes is the size of the stored replies that the floor of a write which Runs will free.
func (rs *IDs) FreedBytes(n *Numbered, saved record.Index) (bytes int) {
	q := rs.byID.find(n.ID)
	for _, r := range q.replies[:q.below(n.Floor, saved)] {
		bytes += len(r.Text)
	}
	return bytes
}

// Next returns an id's next number, or 0 if the table does not have the id.
func (rs *IDs) Next(id record.RequestID) uint64 {
	if q := rs.byID.find(id); q != nil {
		return q.next()
	}
	return 0
}

// RepliesFrom returns the replies from a write's floor on, and whether its id has them all.
func (rs *IDs) RepliesFrom(n *Numbered) (_ []Reply, kept bool) {
	q := rs.byID.find(n.ID)
	if q.endsBefore(n.Number) || q.user.Value() != n.User || n.Floor < q.first || n.Floor > min(q.next(), n.Number) {
		return nil, false
	}
	return q.replies[n.Floor-q.first:], true
}

// LowestFloor returns the lowest floor that a write can have, so that it frees the fewest replies. That is 0 for an unknown id.
func (rs *IDs) LowestFloor(n *Numbered) uint64 {
	if q := rs.byID.find(n.ID); q != nil {
		return max(q.first+record.Window, n.Number+1) - record.Window
	}
	return 0
}
