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

// Watch starts to watch a key. The partition must be locked by t.
func (t *Txn) Watch(key []byte) Watch {
	l, w := t.lead, Watch{copy: t.copy, lead: t.lead, key: string(key), since: t.copy.log.Last.Index}
	if t.Tx.Held[w.key] == 0 {
		t.Tx.Get(key) // a key that is already due expires now, and not as a change to the watch
	}
	if _, count := t.Tx.Changes(); count > 0 {
		w.since++
	}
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
	if len(watches) == 0 {
		return true
	}
	for _, w := range watches {
		if w.lead != t.lead || t.lead.watches[w.key].changed > w.since {
			return false
		}
		t.Tx.Get([]byte(w.key))
	}
	_, expired := t.Tx.Changes()
	return expired == 0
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
