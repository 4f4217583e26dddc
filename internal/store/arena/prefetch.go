//go:build amd64 || arm64

package arena

// Prefetch starts to load n bytes from a, which need not be mapped, so that
// their cache misses overlap. Go has no way to say so outside assembly.
func Prefetch(a Addr, n int)
