package partition

import "example.com/baton/internal/storage/record"

// Watch is one connection's WATCH of one key. It lasts no longer than its epoch.
type Watch struct {
	copy  *Copy
	lead  *lead
	key   string
	since record.Index
}

// MeetsLoan reports whether one of the keys is on loan. If so, t must be aborted, and waits for that loan when it begins again.
func (t *Txn) MeetsLoan(keys [][]byte) bool {
	for _, key := range keys {
		if loan := t.Tx.Held[string(key)]; loan != 0 {
			t.loanWait.Meet(loan)
			return true
		}
	}
	return false
}

// ExpireBeforeWatch expires those of the keys that are due, as many as fit in a record, and reports whether any was.
func (t *Txn) ExpireBeforeWatch(keys [][]byte) bool {
	for _, key := range keys {
		t.Tx.Examine(key)
	}
	t.Tx.KeepOnlyExpiries()
	_, count := t.Tx.Changes()
	return count > 0
}

// Watch starts to watch a key from the end of the log, so t's own record counts too. The partition must be locked by t.
func (t *Txn) Watch(key []byte) Watch {
	w := Watch{copy: t.copy, lead: t.lead, key: string(key), since: t.copy.log.Last.Index}
	t.lead.watches.Add(w.key, w.since)
	return w
}

// Unchanged reports whether no watched key has changed or is due. The partition must be locked by t.
func (t *Txn) Unchanged(watches []Watch) bool {
	for _, w := range watches {
		if w.lead != t.lead || !t.lead.watches.Unchanged(w.key, w.since) {
			return false
		}
		t.Tx.Examine([]byte(w.key))
		if _, expired := t.Tx.Changes(); expired > 0 { // those of all the keys might not fit in a record
			return false
		}
	}
	return true
}

// Since returns where the watch began.
func (w Watch) Since() Receipt { return Receipt{w.lead.entry.Epoch, w.since} }

// UnchangedSince is Unchanged for a key that has been watched, by anybody, from where a watch began.
func (t *Txn) UnchangedSince(key []byte, since Receipt) bool {
	if since.Epoch != t.Epoch() || !t.lead.watches.Unchanged(string(key), since.Index) {
		return false
	}
	before := t.Tx.LoggedBytes()
	t.Tx.Examine(key)
	return t.Tx.LoggedBytes() == before
}

// Close ends the watch.
func (w Watch) Close() {
	w.copy.lock()
	defer w.copy.unlock()
	w.lead.watches.Remove(w.key)
}
