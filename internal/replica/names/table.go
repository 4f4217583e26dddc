// Package names keeps one partition's named consumers, and says what each of their requests makes of a name.
//
// A Table follows the log on every copy. Only an active edits a name: Rules works out the new record, and the caller
// logs it. There is no lock: package partition calls this under the copy's.
package names

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

// Table is what the log's control records say: as of the saved point, and since.
type Table struct {
	saved   []record.Consumer
	unsaved []control
	// lastToken is the highest owner token so far. It keeps tokens rising if a name is forgotten and then claimed again
	// within one millisecond.
	lastToken uint64
}

type control struct {
	index record.Index
	record.Consumer
}

// Note takes record i.
func (t *Table) Note(i record.Index, c record.Consumer) {
	t.unsaved, t.lastToken = append(t.unsaved, control{i, c}), max(t.lastToken, c.Owner)
}

// Cut forgets the records after keep, which are unsaved.
func (t *Table) Cut(keep record.Index) {
	t.unsaved = slices.DeleteFunc(t.unsaved, func(u control) bool { return u.index > keep })
}

// Save follows the saved point.
func (t *Table) Save(saved record.Index) {
	if len(t.unsaved) > 0 && t.unsaved[0].index <= saved {
		t.saved = t.At(saved)
		t.unsaved = slices.DeleteFunc(t.unsaved, func(u control) bool { return u.index <= saved })
	}
}

// At returns the consumers as of a record at or after the saved point.
func (t *Table) At(i record.Index) []record.Consumer {
	all := slices.Clone(t.saved)
	for _, u := range t.unsaved {
		if u.index > i {
			break
		}
		if all = slices.DeleteFunc(all, func(c record.Consumer) bool { return c.Name == u.Name }); u.Owner != 0 {
			all = append(all, u.Consumer)
		}
		if u.Forgotten {
			all = dropOldMarks(all)
		}
	}
	return all
}

// Named yields the saved consumers, without the marks of forgotten ones.
func (t *Table) Named(yield func(record.Consumer) bool) {
	for _, c := range t.saved {
		if !c.Forgotten && !yield(c) {
			return
		}
	}
}

// Current returns a consumer as of the end of the log. Its Owner is 0 if it has no record.
func (t *Table) Current(name string) record.Consumer { return t.latest(name).Consumer }

// latest returns a consumer's last record. Its index is 0 if it is saved.
func (t *Table) latest(name string) control {
	for _, u := range slices.Backward(t.unsaved) {
		if u.Name == name {
			return u
		}
	}
	if i := slices.IndexFunc(t.saved, func(c record.Consumer) bool { return c.Name == name }); i >= 0 {
		return control{Consumer: t.saved[i]}
	}
	return control{Consumer: record.Consumer{Name: name}}
}

// Reset replaces the table by a snapshot's.
func (t *Table) Reset(all []record.Consumer) { *t = Table{saved: all} }

// Unsaved returns the index of a name's last record, or 0 if that is saved.
func (t *Table) Unsaved(name string) record.Index { return t.latest(name).index }
