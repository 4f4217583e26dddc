// Package prefetch asks for memory before it is needed.
//
// A batch of commands meets hundreds of partitions, and whatever it needs of one is in main memory
// or in another core's cache: a wait of 100 to 300 ns for each line. A core can have dozens of such
// loads under way, but only if it is told of them early. These are hints, so any address will do.
package prefetch

import "unsafe"

// Read asks for so many bytes from p on.
func Read[T any](p *T, bytes int) { ReadAt(uintptr(unsafe.Pointer(p)), bytes) }

// Write is Read for bytes that will be changed. It takes them from other cores at once,
// where Read would share them, and leave the change to wait all over again.
func Write[T any](p *T, bytes int) { WriteAt(uintptr(unsafe.Pointer(p)), bytes) }

// Field returns the address of a field of *p. Unlike &p.field, it does not wait for a load that checks p for nil.
func Field[T any](p *T, offset uintptr) uintptr { return uintptr(unsafe.Pointer(p)) + offset }

// End returns the address after s's last element.
func End[T any](s []T) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(s))) + uintptr(len(s))*unsafe.Sizeof(s[0])
}
