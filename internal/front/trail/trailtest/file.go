// Package trailtest holds trails on the heap.
package trailtest

// File is a trail.File, as the parts that have been mapped, by their offsets.
type File map[uint64][]byte

// Grow implements trail.File.
func (File) Grow(uint64) error { return nil }

// Map implements trail.File. The first mapping at an offset must be the largest.
func (f File) Map(offset uint64, bytes int) ([]byte, error) {
	if f[offset] == nil {
		f[offset] = make([]byte, bytes)
	}
	return f[offset][:bytes], nil
}

// Release implements trail.File.
func (f File) Release(b []byte) {
	clear(b)
	for offset, part := range f {
		if &part[0] == &b[0] {
			delete(f, offset)
		}
	}
}

// Unmap implements trail.File.
func (File) Unmap([]byte) {}
