package partition

import "example.com/baton/internal/storage/record"

type watch struct {
	watchers int
	from     record.Index // no change before it has been noted
	changed  record.Index
}

// Watch is one connection's WATCH of one key. It lasts no longer than its epoch.
type Watch struct {
	copy  *Copy
	lead  *lead
	key   string
	since record.Index
}

// ExpireBeforeWatch expires those of the keys that are due, as many as fit in a record, and reports whether any was.
func (t *Txn) ExpireBeforeWatch(keys [][]byte) bool {
	for _, key := range keys {
		if t.Tx.Held[string(key)] == 0 {
			t.Tx.Get(key)
		}
	}
	t.Tx.KeepOnlyExpiries()
	_, count := t.Tx.Changes()
	return count > 0
}

// Watch starts to watch a key from the end of the log, so t's own record counts too. The partition must be locked by t.
func (t *Txn) Watch(key []byte) Watch {
	l, w := t.lead, Watch{copy: t.copy, lead: t.lead, key: string(key), since: t.copy.log.Last.Index}
	if l.watches == nil {
		l.watches = map[string]*watch{}
	}
	if l.watches[w.key] == nil {
		l.watches[w.key] = &watch{from: t.copy.log.Last.Index}
	}
	l.watches[w.key].watchers++
	return w
}

// Unchanged reports whether no watched key has changed or is due. The partition must be locked by t.
func (t *Txn) Unchanged(watches []Watch) bool {
	for _, w := range watches {
		if w.lead != t.lead || t.lead.watches[w.key].changed > w.since {
			return false
		}
		t.Tx.Get([]byte(w.key))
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
	w := t.lead.watches[string(key)]
	if since.Epoch != t.Epoch() || w == nil || max(w.from, w.changed) > since.Index {
		return false
	}
	before := t.Tx.LoggedBytes()
	t.Tx.Get(key)
	return t.Tx.LoggedBytes() == before
}

// Close ends the watch.
func (w Watch) Close() {
	w.copy.lock()
	defer w.copy.unlock()
	state := w.lead.watches[w.key]
	if state.watchers--; state.watchers == 0 {
		delete(w.lead.watches, w.key)
	}
}

func (l *lead) touchWatches(r record.Record, i record.Index) {
	var change record.Change
	for body := r.Body(); len(body) > 0; {
		body, _ = change.Cut(body)
		if w := l.watches[string(change.Key)]; w != nil {
			w.changed = i
		}
		if change.Op == record.Clear {
			for _, w := range l.watches {
				w.changed = i
			}
		}
	}
}
