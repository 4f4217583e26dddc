package partition_test

import (
	"errors"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// saved requires that a step on a named consumer was taken, and lets the set save it.
func (n *node) saved(g partition.Gate, v partition.Verdict, err error) {
	k := n.cluster
	k.Helper()
	want(k, "the refusal", err, nil)
	want(k, "the verdict", v.Outcome, partition.Go)
	g.Stamp(k.now)
	k.run(3, k.nodes...)
	want(k, "the outcome", g.Poll(new(bell), k.now).Outcome, partition.Go)
}

func (n *node) claim() names.Claim {
	n.cluster.Helper()
	claim, g, v, err := n.ClaimConsumer(names.ClaimRequest{Name: "n"}, n.request(new(bell)))
	n.saved(g, v, err)
	return claim
}

func (n *node) bind(filter record.Filter, start names.FirstStart) names.Past {
	n.cluster.Helper()
	bound, g, v, err := n.BindConsumer(names.Binding{Name: "n", Filter: filter, Start: start}, n.request(new(bell)))
	n.saved(g, v, err)
	return bound.Past
}

func (n *node) commit(claim names.Claim, at partition.StreamRequest, initial bool) {
	n.cluster.Helper()
	n.saved(n.CommitConsumer(record.Consumer{Name: "n", Owner: claim.Owner, Branch: at.Branch, Seq: at.Seq}, initial, n.request(new(bell))))
}

func (n *node) now() partition.StreamRequest {
	return n.open(partition.StreamRequest{Origin: partition.FromNow}).position()
}

func TestResetOutlivesTheOwnerAndTheActive(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	claim, old := a.claim(), a.now()
	a.commit(claim, old, false)
	k.save(a, b, c)
	a.trim()

	old.Name, old.Owner = "n", claim.Owner
	want(t, "the stream opens before the reset is saved", a.open(old) != nil, false)
	k.settle(a, b, c)
	want(t, "the rollback", a.open(old).Rollback, partition.Trimmed)
	_, _, err := a.CommitConsumer(record.Consumer{Name: "n", Owner: claim.Owner, Branch: old.Branch, Seq: old.Seq}, false, a.request(new(bell)))
	want(t, "a commit from before the rollback is refused", errors.Is(err, names.ErrNoSuchPosition), true)

	k.epoch(partmap.Settle, set(b, a, c)) // b still has the changes after the old position
	k.settle(a, b, c)
	for range 2 {
		claim = b.claim()
		want(t, "rewound to 0", claim.Rewound && claim.Seq == 0, true)
	}
	b.commit(claim, b.now(), false)
	claim = b.claim()
	want(t, "rewound after a commit", claim.Rewound, false)
	want(t, "the position", claim.Seq, 2)
}

func TestLossIsToldThoughItsEpochNeverOpened(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	a.commit(a.claim(), a.now(), false)
	k.epoch(partmap.ForcedRecovery, set(b, c))
	for range 2 {
		k.epoch(partmap.Settle, set(b, c))
	}
	k.settle(k.nodes...)
	claim := b.claim()
	want(t, "rewound to 0", claim.Rewound && claim.Seq == 0, true)

	b.commit(claim, b.now(), false)
	k.epoch(partmap.Settle, set(c, b))
	k.settle(k.nodes...)
	want(t, "rewound again", c.claim().Rewound, false)
}

func TestLossIsToldUntilACommitAfterDelivery(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	for _, cause := range []partmap.Cause{partmap.ForcedRecovery, partmap.Settle} {
		k.epoch(cause, set(a, b, c))
		k.settle(a, b, c)
		k.save(a, b, c)
	}
	a.trim()
	want(t, "branches kept", len(a.FailoverLog()), 1)

	a.commit(a.claim(), a.now(), true)
	claim := a.claim()
	want(t, "rewound to 0", claim.Rewound, true)
	want(t, "the start", claim.Seq, 2)
	a.commit(claim, a.now(), false)
	want(t, "rewound after a commit", a.claim().Rewound, false)
}

func TestACommitOfALostNamesRollbackStoresAPosition(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	lost := a.claim()
	want(t, "rewound, with no position", lost.Rewound && lost.Branch == 0, true)
	a.commit(lost, partition.StreamRequest{}, false)
	k.save(a, b, c)
	next := a.claim()
	want(t, "the next owner has a position", next.Branch != 0, true)
	want(t, "which is at 0", !next.Rewound && next.Seq == 0, true)
}

func TestNameKeepsItsFirstFilter(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	seats := record.NewFilter([][]byte{[]byte("seat:")}, false)
	first := a.open(partition.StreamRequest{Name: "n", Owner: a.claim().Owner, Filter: seats})
	a.bind(seats, names.NoStart)
	want(t, "the end of the owner's stream", first.stream.Check(), "")

	a.trim()
	k.recoverAll(a, b, c)
	q := partition.StreamRequest{Name: "n", Owner: a.claim().Owner}
	for _, q.Filter = range []record.Filter{record.NewFilter(nil, false), {Prefixes: seats.Prefixes, Resync: true}} {
		_, _, _, err := a.OpenStream(&q, first.ready, a.request(new(bell)))
		want(t, "a stream is refused", errors.Is(err, names.ErrMismatch), true)
		_, _, _, err = a.BindConsumer(names.Binding{Name: "n", Filter: q.Filter}, a.request(new(bell)))
		want(t, "a binding is refused", errors.Is(err, names.ErrMismatch), true)
	}
	a.saved(a.ForgetConsumer("n", a.request(new(bell))))
	a.bind(q.Filter, names.NoStart)
}

func TestALossDeposesTheOwner(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.save(a, b, c)
	claim, at := a.claim(), a.now()
	a.commit(claim, at, false)
	first := a.open(at)
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	at.Name, at.Owner = "n", claim.Owner
	_, _, _, err := a.OpenStream(&at, first.ready, a.request(new(bell)))
	want(t, "its stream", err, names.ErrDeposed)
	_, _, err = a.CommitConsumer(record.Consumer{Name: "n", Owner: claim.Owner, Branch: at.Branch, Seq: at.Seq}, false, a.request(new(bell)))
	want(t, "its commit", err, names.ErrDeposed)
	a.commit(a.claim(), a.now(), false)
}

func TestBindingWithNowFixesOnlyTheFirstStart(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	for range 2 {
		k.save(a, b, c)
		a.bind(record.Filter{}, names.StartOrRefuse)
	}
	claim := a.claim()
	want(t, "the start", claim.Seq, 1)
	want(t, "rewound", claim.Rewound, false)
}

// atLevel4 is start for a cluster at that format level.
func inSecondEpoch(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c, _ = start(t, 3)
	k.epoch(partmap.Settle, set(a, b, c))
	k.settle(a, b, c)
	return k, a, b, c
}

func TestATrimDoesNotMakeAnOldLossNew(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	claim := a.claim()
	a.commit(claim, a.now(), false)
	for range 2 {
		k.epoch(partmap.Settle, set(a, b, c))
		k.settle(a, b, c)
		k.save(a, b, c)
		a.trim()
		want(t, "branches kept", len(a.FailoverLog()), 1)
		want(t, "the loss", a.open(partition.StreamRequest{Origin: partition.FromNow}).Loss, claim.Claimed)
	}
	a.commit(claim, a.now(), false)
}
