package controller

import (
	"testing"
	"time"
)

// Every request that a failure holds up waits for this decision.
func BenchmarkDecidingAFailover(b *testing.B) {
	o := newBenchOf(4, 1024)
	before := o.m
	o.step(time.Minute, 3)
	for b.Loop() {
		o.Retry()
		if c, _ := o.Decide(before, o.now); len(c.Changes) != 768 {
			b.Fatalf("%d partitions change", len(c.Changes))
		}
	}
}
