//go:build !amd64 && !arm64

package prefetch

// ReadAt is only a hint, which this architecture goes without.
func ReadAt(uintptr, int) {}

// WriteAt is one too.
func WriteAt(uintptr, int) {}
