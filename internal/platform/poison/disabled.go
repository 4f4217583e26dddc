//go:build !invariants && !race

package poison

// Enabled says whether this build overwrites released buffers.
const Enabled = false
