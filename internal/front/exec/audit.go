package exec

import "example.com/baton/internal/platform/invariant"

// Audit panics, in a test build, unless the held replies lie in order within the unsent output. Only that keeps a reply
// from leaving before its gate opens, since the output is sent up to the first of them.
func (r *replies) Audit() {
	if !invariant.Checked || !r.audits.Due() {
		return
	}
	invariant.Must(r.Head <= r.Stamped && r.Stamped <= len(r.Held), "a gate is stamped before it opens")
	end := r.Sent
	for i := r.Head; i < len(r.Held); i++ {
		r.audits.Step()
		h := &r.Held[i]
		invariant.Must(end <= h.Start && h.Start <= h.End, "held replies are unsent, and in order")
		end = h.End
	}
	invariant.Must(end <= len(r.Out.Buf), "held replies are within the output")
}
