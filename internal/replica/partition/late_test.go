package partition_test

import (
	"testing"

	"example.com/baton/internal/replica/partition"
)

func TestALeaseThatRanOutOnItsWayVouchesOnlyForEarlierReads(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	a.slack = failureTimeout
	a.tick()
	k.wait(lease)
	early := a.read()
	want(t, "with the lease lapsed", early.outcome(), partition.Wait)
	a.lateHeartbeat(b, 2*lease)
	want(t, "woken", early.rung > 0, true)
	want(t, "the read from before its end", early.outcome(), partition.Go)
	want(t, "a read after its end", a.read().outcome(), partition.Wait)
}

func TestAnOverloadedActiveServesOnLateLeases(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	a.slack = 2 * failureTimeout
	s := a.open(partition.StreamRequest{})
	for range 3 {
		a.lateHeartbeat(b, lease+2*failureTimeout-1)
		a.tick()
	}
	s.drain()
	want(t, "the stream's end", s.ended, "")
	k.wait(3*failureTimeout + 1) // since that tick asked for a lease
	a.tick()
	s.drain()
	want(t, "the stream's end once no lease comes", s.ended, partition.LostLease)
	a.lateHeartbeat(b, 2*lease)
	want(t, "commands are taken again", a.Admission(&partition.Request{Now: k.now, Waker: &bell{}}).Outcome, partition.Go)
}
