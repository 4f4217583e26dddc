package command

import (
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// glance is the part of a read that turns its one key's value into its reply. The commonest reads have one, and so can run
// without a Tx. Their Run calls the same code.
type glance struct {
	of   record.Type
	show func(*Call, store.Value)
}

// glancing says how the command shows a value of a type, or a missing one.
func (s *Spec) glancing(of record.Type, show func(*Call, store.Value)) *Spec {
	s.glance = glance{of, show}
	return s
}

// Glances reports whether Show can stand in for Run.
func (s *Spec) Glances() bool { return s.glance.show != nil }

// Show writes the reply for what the command's key holds, of which nothing is due. It reports false, and writes nothing,
// if that is long or of another type.
func (s *Spec) Show(c *Call, v store.Value) bool {
	if v.Exists() && !v.IsShort(s.glance.of, resp.LongBytes) {
		return false
	}
	s.glance.show(c, v)
	return true
}
