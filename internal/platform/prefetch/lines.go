//go:build amd64 || arm64

package prefetch

// ReadAt is Read for an address. Go has no way to say this outside assembly.
func ReadAt(address uintptr, bytes int)

// WriteAt is Write for an address.
func WriteAt(address uintptr, bytes int)
