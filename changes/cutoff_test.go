package changes_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func TestAShareOnANodeThatItsOwnerCannotReachIsTakenOver(t *testing.T) {
	t.Parallel()
	const partitions = 64
	cluster := changestest.New(t, changestest.Options{Nodes: 2, Partitions: partitions, Password: "p"})
	var paused atomic.Bool
	join := func(user string) *sink {
		s := follow(t, cluster, changes.Config{Name: "n", User: user, Password: "p", StallLimit: 3 * time.Second})
		go func() {
			for t.Context().Err() == nil {
				if user == "whole" && paused.Load() {
					time.Sleep(10 * time.Millisecond)
					continue
				}
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				_, _ = s.Poll(ctx)
				cancel()
			}
		}()
		return s
	}
	cut, whole := join("cut"), join("whole")
	owned := func(s *sink, node int) (n int) {
		for p := node; p < partitions; p += 2 {
			if s.OwnsPartition(p) {
				n++
			}
		}
		return n
	}
	await := func(what string, done func() bool) {
		t.Helper()
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("never: ", what)
			}
		}
	}
	await("they share", func() bool {
		return owned(cut, 1) > 0 && owned(whole, 1) > 0 && owned(cut, 1)+owned(whole, 1) == partitions/2
	})
	cluster.Shun(1, "cut")
	await("the other has all of that node, and shares the rest", func() bool {
		return owned(whole, 1) == partitions/2 && owned(cut, 1) == 0 && owned(cut, 0) > 0
	})
	paused.Store(true)
	await("the other stalls", func() bool { return owned(cut, 0) == partitions/2 && owned(whole, 1) == 0 })
	paused.Store(false)
	await("the other has all of that node again", func() bool { return owned(whole, 1) == partitions/2 && owned(cut, 0) > 0 })
	cluster.Shun(1, "")
	await("they share that node again", func() bool { return owned(cut, 1) > 0 })
}
