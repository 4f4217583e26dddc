package partition_test

import (
	"testing"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
)

func TestLeaseOfASlowClockIsOutwaited(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	granted := k.now
	want(t, "the leases are granted", a.heartbeat(b) && a.heartbeat(c), true)
	k.epoch(partmap.Failover, set(b, c))
	b.learn()
	c.learn()
	for k.exchange(b, c); b.read().outcome() != partition.Go; k.exchange(b, c) {
		k.wait(lease / 200)
		want(t, "b serves in time", k.now.Sub(granted) < outwait, true)
	}
	k.now = granted.Add(k.now.Sub(granted) * 95 / 100) // as a's clock has it
	a.wantSilent()
}

// Settings differ while an operator changes the failure timeout, one restart at a time.
func TestLeaseIsNoLongerThanItsGranterWaits(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	a.keeper.Env.Lease = 4 * lease
	a.hangUp(b) // so that the leases come with the followers' positions too
	a.hangUp(c)
	k.exchange(a, b, c)
	k.epoch(partmap.Failover, set(b, c))
	k.wantOutwaited(a, b, c)
}
