//go:build invariants || race

package invariant

// Checked says whether this build checks invariants.
const Checked = true
