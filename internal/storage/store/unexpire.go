package store

import "example.com/baton/internal/storage/record"

// UndoExpiries aborts a Tx that has only read, and so removed nothing but what was due. It returns a time from which all
// of that is due again in any Tx.
func (tx *Tx) UndoExpiries() (dueMs int64) {
	for rest := tx.buf[tx.start:]; len(rest) > 0; {
		var c record.Change
		if rest, _ = c.Cut(rest); (c.Op == record.Expire || c.Op == record.ExpireFields) && isDue(c.Deadline, tx.now) {
			dueMs = max(dueMs, c.Deadline)
		} else {
			dueMs = tx.now
		}
	}
	tx.Abort()
	return dueMs
}
