//go:build !amd64

package main

// The figures are for amd64. Elsewhere nothing is counted, and that is reported.
func clientRequest(*[6]uint64) {}
