//go:build !amd64 && !arm64

package arena

// Prefetch is only a hint, which this architecture goes without.
func Prefetch(Addr, int) {}
