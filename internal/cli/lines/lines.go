// Package lines turns the events of a stream into lines: of text for people, or of JSON for programs.
package lines

import (
	"iter"

	"example.com/baton/changes"
)

// Of yields what each of an event's lines is about: a change, or nil for the event itself.
func Of(e *changes.Event) iter.Seq[*changes.Change] {
	return func(yield func(*changes.Change) bool) {
		if e.Kind != changes.KindChanges && e.Kind != changes.KindSnapshot {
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
