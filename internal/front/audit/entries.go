package audit

import (
	"slices"
	"time"
)

// These are Redis's: a denial joins an equal one of the last minute, if that is among the newest few.
const (
	// MaxEntries is how many ACL LOG keeps.
	MaxEntries         = 128
	joinTime, joinsAny = time.Minute, 10
)

// Entry is one of ACL LOG's.
type Entry struct {
	Event            // the latest of them
	ID, Count        int64
	Created, Updated time.Time
}

// enter needs the lock.
func (l *Log) enter(e *Event) {
	now := time.Now()
	at := slices.IndexFunc(l.entries[:min(len(l.entries), joinsAny)], func(old Entry) bool {
		return old.Kind == e.Kind && old.Reason == e.Reason && old.Context == e.Context && old.Object == e.Object && old.User == e.User && now.Sub(old.Updated) <= joinTime
	})
	entry := Entry{ID: l.nextID, Created: now}
	if at >= 0 {
		entry = l.entries[at]
	} else {
		if l.nextID++; len(l.entries) < MaxEntries {
			l.entries = append(l.entries, Entry{})
		}
		at = len(l.entries) - 1
	}
	entry.Event, entry.Count, entry.Updated = *e, entry.Count+1, now
	copy(l.entries[1:], l.entries[:at])
	l.entries[0] = entry
}

// Entries returns the latest failed logins and refusals, newest first.
func (l *Log) Entries() []Entry {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

// ForgetEntries leaves the counts as they are.
func (l *Log) ForgetEntries() {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.entries = nil
	}
}
