package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// afterALoss has one change before a forced recovery, and one after.
func afterALoss(t *testing.T) (k *cluster, active *node) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	k.save(a, b, c)
	return k, a
}

// wantStart starts a name that the partition does not know.
func (n *node) wantStart(how partition.FirstStart, seq record.Seq, skipped bool) {
	k := n.cluster
	k.Helper()
	n.saved(n.ForgetConsumer("n", n.request(new(bell))))
	n.bind(record.Filter{}, how)
	claim := n.claim()
	want(k, "the start", claim.Seq, seq)
	want(k, "rewound", claim.Rewound, true)
	want(k, "skipped", claim.Skipped, skipped)
}

func TestANameThatALossMayHaveTakenStartsAtThatLoss(t *testing.T) {
	_, a := afterALoss(t)
	a.wantStart(partition.StartByGuess, 1, false)
	a.wantStart(partition.StartAsNew, 2, true)
	a.trim()
	a.wantStart(partition.StartByGuess, 2, true)
}

func TestANameThatBeginsLongAfterALossGetsNoOlderChange(t *testing.T) {
	k, a := afterALoss(t)
	k.wait(61 * time.Minute)
	k.settle(k.nodes...)
	a.wantStart(partition.StartByGuess, 2, true)
	want(t, "the next owner is told too", a.claim().Skipped, true)
	a.commit(a.claim(), a.now(), false)
	want(t, "skipped after a commit", a.claim().Skipped, false)
}

func TestANameThatIsKnownToBeLostSkipsNothingHoweverLateItComes(t *testing.T) {
	k, a := afterALoss(t)
	k.wait(61 * time.Minute)
	k.settle(k.nodes...)
	a.trim()
	a.wantStart(partition.StartAsUsed, 0, false)

	a.saved(a.ForgetConsumer("n", a.request(new(bell))))
	want(t, "the past", a.bind(record.Filter{}, partition.StartIfSure), partition.PastUnsure)
	want(t, "the position's branch", a.claim().Branch, 0)
	want(t, "the past once it is claimed", a.bind(record.Filter{}, partition.StartAsNew), partition.PastUsed)
	want(t, "the start", a.claim().Seq, 0)
}
