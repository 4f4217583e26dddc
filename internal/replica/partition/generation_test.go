package partition_test

import (
	"errors"
	"fmt"
	"testing"

	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/replica/partition"
)

func (n *node) join() (generation uint64) {
	n.cluster.Helper()
	bound, g, v, err := n.BindConsumer(names.Binding{Name: "n"}, n.request(new(bell)))
	n.saved(g, v, err)
	return bound.Generation
}

func (n *node) tryClaim(q names.ClaimRequest) error {
	q.Name = "n"
	_, _, _, err := n.ClaimConsumer(q, n.request(new(bell)))
	n.cluster.run(3, n.cluster.nodes...)
	return err
}

func TestAForgottenGenerationIsRefusedForGood(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	old := names.ClaimRequest{Generation: a.join()}
	a.claim()
	want(t, "after another process's claim", a.tryClaim(old), nil)
	a.saved(a.ForgetConsumer("n", a.request(new(bell))))
	want(t, "once forgotten", a.tryClaim(old), names.ErrNameForgotten)
	k.loseBetweenChanges(a, b, c)
	a.trim()
	k.recoverAll(a, b, c)
	want(t, "after a loss and a restart", a.tryClaim(old), names.ErrNameForgotten)
	next := names.ClaimRequest{Generation: a.join()}
	want(t, "in the name's next life", a.tryClaim(old), names.ErrNameForgotten)
	want(t, "a process of that life", a.tryClaim(next), nil)
}

func TestAForgottenGenerationIsRefusedOnceItsMarkHasGone(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	k.loseBetweenChanges(a, b, c)
	old := names.ClaimRequest{Generation: a.join()}
	a.saved(a.ForgetConsumer("n", a.request(new(bell))))
	for i := range 100 {
		a.saved(a.ForgetConsumer(fmt.Sprint(i), a.request(new(bell))))
	}
	want(t, "with no mark of its own", a.tryClaim(old), names.ErrNameForgotten)
	next := names.ClaimRequest{Generation: a.join()}
	want(t, "in the name's next life", a.tryClaim(old), names.ErrNameForgotten)
	want(t, "a process of that life", a.tryClaim(next), nil)
}

func TestAJoinerMustKnowOfTheLastForgetting(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	bind := func(after uint64) (ended names.EndedError) {
		_, _, _, err := a.BindConsumer(names.Binding{Name: "n", After: after}, a.request(new(bell)))
		k.save(a, b, c)
		if err != nil && !errors.As(err, &ended) {
			t.Fatal(err)
		}
		return ended
	}
	known := uint64(1)
	for range 2 {
		want(t, "the refusal if it knows", bind(known).Token, 0)
		a.saved(a.ForgetConsumer("n", a.request(new(bell))))
		ended := bind(known)
		want(t, "it is told of a later forgetting", ended.Token > known, true)
		known = ended.Token
	}
}

func TestAClaimSparesAnOwnerOnlyWhileThatHasWorkToLose(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	sparing, spared := names.ClaimRequest{Spare: true}, error(names.SparedError{Member: "m"})
	own := func(q partition.StreamRequest) (names.Claim, *partition.Stream) {
		claim := a.claim()
		q.Name, q.Owner, q.Member = "n", claim.Owner, "m"
		if q.Origin == partition.FromSnapshot { // it opens once its reset is saved
			a.open(q)
		}
		k.save(a, b, c)
		return claim, a.open(q).stream
	}
	snapshot := partition.StreamRequest{Origin: partition.FromSnapshot}
	own(snapshot)
	want(t, "before its snapshot begins", a.tryClaim(sparing), nil)
	claim, stream := own(snapshot)
	stream.NoteSnapshot()
	want(t, "in its snapshot", a.tryClaim(sparing), spared)
	a.commit(claim, a.now(), false)
	k.save(a, b, c)
	want(t, "after its commit", a.tryClaim(sparing), nil)

	own(partition.StreamRequest{Starved: true})
	want(t, "when it has lost its work before", a.tryClaim(sparing), spared)
	want(t, "a claim that spares nobody", a.tryClaim(names.ClaimRequest{}), nil)
}
