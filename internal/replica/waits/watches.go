package waits

import "example.com/baton/internal/storage/record"

type watch struct {
	watchers int
	from     record.Index // no change before it has been noted
	changed  record.Index
}

// Watches knows the last change of each key that a connection watches. The zero value is empty.
type Watches struct{ byKey map[string]*watch }

// Empty reports that no key is watched.
func (ws *Watches) Empty() bool { return len(ws.byKey) == 0 }

// Add watches a key, until Remove. The log ends at last.
func (ws *Watches) Add(key string, last record.Index) {
	if ws.byKey == nil {
		ws.byKey = map[string]*watch{}
	}
	if ws.byKey[key] == nil {
		ws.byKey[key] = &watch{from: last}
	}
	ws.byKey[key].watchers++
}

// Remove undoes one Add.
func (ws *Watches) Remove(key string) {
	w := ws.byKey[key]
	w.watchers--
	if w.watchers == 0 {
		delete(ws.byKey, key)
	}
}

// Unchanged reports that a key has been watched since a record, by anybody, and that no later one has changed it.
func (ws *Watches) Unchanged(key string, since record.Index) bool {
	w := ws.byKey[key]
	return w != nil && max(w.from, w.changed) <= since
}

// Touch takes the changes in record i.
func (ws *Watches) Touch(r record.Record, i record.Index) {
	var change record.Change
	for body := r.Body(); len(body) > 0; {
		body, _ = change.Cut(body)
		if w := ws.byKey[string(change.Key)]; w != nil {
			w.changed = i
		}
		if change.Op == record.Clear {
			for _, w := range ws.byKey {
				w.changed = i
			}
		}
	}
}
