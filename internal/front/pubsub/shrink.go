package pubsub

import "maps"

// Shrunk is called with each deletion from a map. Since a Go map never gives memory back, it returns a copy once the map
// has lost three quarters of the most that it has held, which it keeps in peak.
func Shrunk[K comparable, V any](m map[K]V, peak *int) map[K]V {
	const small = 64
	if *peak = max(*peak, len(m)); *peak <= small || len(m) > *peak/4 {
		return m
	}
	*peak = len(m)
	return maps.Collect(maps.All(m))
}
