package rank

import (
	"sync"
	"testing"
)

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func oneOfEach() []sync.Locker {
	return []sync.Locker{new(Mutex[Connections]), new(Mutex[Partition]), new(Mutex[Stream]), new(Mutex[Journal]), new(Mutex[Leaf])}
}

func TestOnlyRisingOrderIsAllowed(t *testing.T) {
	for i, outer := range oneOfEach() {
		for j, inner := range oneOfEach() {
			outer.Lock()
			got := panics(func() {
				inner.Lock()
				defer inner.Unlock()
			})
			outer.Unlock()
			if want := Checked && j <= i; got != want {
				t.Errorf("rank %d then %d: panicked = %v, want %v", i, j, got, want)
			}
			AssertNoneHeld()
		}
	}
}

func TestHoldingIsPerGoroutine(t *testing.T) {
	var m Mutex[Leaf]
	m.Lock()
	defer m.Unlock()
	if panics(AssertNoneHeld) != Checked || !MayHold() {
		t.Error("the holder is not seen to hold its lock")
	}
	other := make(chan bool)
	go func() { other <- panics(AssertNoneHeld) || MayHold() == Checked }()
	if <-other {
		t.Error("another goroutine is seen to hold the lock")
	}
}

func BenchmarkLock(b *testing.B) {
	var m Mutex[Partition]
	n := 0
	for b.Loop() {
		m.Lock()
		n++
		m.Unlock()
	}
}
