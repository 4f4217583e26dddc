// Package lines turns the events of a stream into lines: of text for people, or of JSON for programs.
package lines

import (
	"iter"

	"example.com/baton/changes"
)

// Of yields what each of an event's lines is about: a change, or nil for the event itself. A transaction's part that
// has been filtered out has such a line, since a reader may be waiting for it.
func Of(e *changes.Event) iter.Seq[*changes.Change] {
	return func(yield func(*changes.Change) bool) {
		if e.Kind != changes.KindChanges && e.Kind != changes.KindSnapshot || e.Transaction != nil && len(e.Changes) == 0 {
			yield(nil)
			return
		}
		for i := range e.Changes {
			if !yield(&e.Changes[i]) {
				return
			}
		}
	}
}
