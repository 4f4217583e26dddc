package prefetch

import "unsafe"

// Span is the memory of one value. It does not keep that alive. The zero Span is empty.
type Span struct {
	address uintptr
	bytes   int
}

// Of returns the Span of what p points to.
func Of[T any](p *T) Span { return Span{uintptr(unsafe.Pointer(p)), int(unsafe.Sizeof(*p))} }

// Head returns the Span of its first bytes.
func Head[T any](p *T, bytes uintptr) Span { return Span{uintptr(unsafe.Pointer(p)), int(bytes)} }

// Start returns the Span of a buffer's first bytes, which may lie past its length.
func Start(b []byte, bytes int) Span {
	return Span{uintptr(unsafe.Pointer(unsafe.SliceData(b))), min(bytes, cap(b))}
}

// Write asks for it.
func (s Span) Write() {
	if s.address != 0 {
		WriteAt(s.address, s.bytes)
	}
}
