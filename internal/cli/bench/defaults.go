package bench

import (
	"math/rand/v2"
	"runtime"
	"time"
)

// Defaults returns a Config with the usual data and a random seed. It lacks a Target and a Workload.
func Defaults() Config {
	return Config{
		Seed: uint64(rand.Uint32()), Keys: 1_000_000, ValueSize: 256, Skew: 0.99,
		Hold: 2 * time.Second, Lifetime: time.Hour, Timeout: 10 * time.Second,
	}
}

// defaultThreads leaves cores for the consumers, which would otherwise wait behind the loops.
func defaultThreads(consumers int) int {
	cores := runtime.GOMAXPROCS(0)
	return min(max(cores-1-2*consumers, cores/2, 1), 16)
}
