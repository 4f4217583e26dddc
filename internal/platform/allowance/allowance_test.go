package allowance

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

const mib = 1 << 20

type bell chan struct{}

func (b bell) Post() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func (b bell) rang() bool {
	select {
	case <-b:
		return true
	default:
		return false
	}
}

func newClaim(a *Allowance, use Use) (*Claim, bell) {
	b := make(bell, 1)
	return new(a.Claim(use, b)), b
}

func TestClaimsAreServedInOrder(t *testing.T) {
	a := New(16 * 16 * mib) // with 48 MiB for large requests
	holder, _ := newClaim(a, Requests)
	first, firstBell := newClaim(a, Requests)
	second, secondBell := newClaim(a, Requests)
	small, _ := newClaim(a, Requests)
	reply, _ := newClaim(a, Replies)
	switch {
	case !holder.Ask(40*mib) || holder.InTheWay():
		t.Fatal("an empty pool refused, or has a line")
	case first.Ask(20*mib) || second.Try(4*mib) || second.Waiting() || second.Ask(4*mib):
		t.Fatal("a claim did not fit, or was not first, and was granted")
	case !small.Ask(mib) || !reply.Ask(40*mib):
		t.Fatal("a small claim, or one for another use, had to wait")
	case !holder.InTheWay() || firstBell.rang():
		t.Fatal("the holder is not in the way")
	}
	if holder.Release(); !firstBell.rang() || secondBell.rang() || !first.Ask(20*mib) || !secondBell.rang() || !second.Ask(4*mib) {
		t.Fatal("the line was not served in order")
	}
	if a.Used(Requests) != 25*mib || a.Waits() != 2 {
		t.Fatalf("%d bytes are used, after %d waits", a.Used(Requests), a.Waits())
	}
}

func TestAClaimThatStopsAskingLeavesTheLine(t *testing.T) {
	a := New(16 * 16 * mib)
	holder, _ := newClaim(a, Batches)
	quitter, _ := newClaim(a, Batches)
	next, nextBell := newClaim(a, Batches)
	holder.Ask(40 * mib)
	quitter.Ask(40 * mib)
	next.Ask(4 * mib)
	if quitter.Settle(0); !quitter.Waiting() || nextBell.rang() {
		t.Fatal("it lost its place though it had asked")
	}
	if quitter.Settle(0); quitter.Waiting() || !nextBell.rang() || !next.Ask(4*mib) {
		t.Fatal("it kept its place")
	}
}

// Holders that keep what they have while they wait for more all finish, and overdraw by one claim at most.
func TestGrowingClaimsNeverDeadlock(t *testing.T) {
	const largest = 64 * mib
	a := New(16 * 8 * mib)
	var over atomic.Int64
	var all sync.WaitGroup
	for seed := range uint64(32) {
		all.Go(func() {
			dice := rand.New(rand.NewPCG(seed, 0))
			c, b := newClaim(a, Requests)
			for range 200 {
				for bytes, goal := 1+dice.IntN(mib), dice.IntN(largest); bytes <= goal; bytes *= 2 {
					for !c.Ask(bytes) {
						c.Settle(c.Bytes() - c.Bytes()/16*dice.IntN(2))
						<-b
					}
					if used := a.pools[Requests][1].used.Load(); used > 24*mib+largest {
						over.Store(used)
					}
				}
				c.Release()
			}
		})
	}
	if all.Wait(); over.Load() != 0 || a.Used(Requests) != 0 {
		t.Fatalf("%d bytes were in use at once, and %d are left", over.Load(), a.Used(Requests))
	}
}
