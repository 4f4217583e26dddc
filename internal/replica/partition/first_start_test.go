package partition_test

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/record"
)

// loseBetweenChanges saves one change before a forced recovery, and one after.
func (k *cluster) loseBetweenChanges(a, b, c *node) {
	k.save(a, b, c)
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	k.save(a, b, c)
}

// wantStart starts a name that the partition does not know.
func (n *node) wantStart(name string, how names.FirstStart, seq record.Seq) {
	n.cluster.Helper()
	_, g, v, err := n.BindConsumer(names.Binding{Name: name, Start: how}, n.request(new(bell)))
	n.saved(g, v, err)
	claim, g, v, err := n.ClaimConsumer(names.ClaimRequest{Name: name}, n.request(new(bell)))
	n.saved(g, v, err)
	want(n.cluster, "the start of "+name, claim.Seq, seq)
	want(n.cluster, "it has a position, and is rewound", claim.Branch != 0 && claim.Rewound, true)
}

func (n *node) wantUnsure() {
	n.cluster.Helper()
	_, _, _, err := n.BindConsumer(names.Binding{Name: "unknown", Start: names.StartOrRefuse}, n.request(new(bell)))
	want(n.cluster, "the refusal", err, names.ErrUnsure)
}

func TestANameThatALossMayHaveTakenMustSayWhichItIs(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.loseBetweenChanges(a, b, c)
	for _, when := range []string{"at once", "later"} {
		a.wantUnsure()
		a.wantStart("lost "+when, names.StartAsLost, 1)
		a.wantStart("new "+when, names.StartAsNew, 2)
		a.wantStart("used "+when, names.StartAsUsed, 0)
		k.wait(61 * time.Minute)
		k.settle(k.nodes...)
	}
	a.trim()
	a.wantUnsure()
	a.wantStart("lost and trimmed", names.StartAsLost, 0)
}

func TestAClaimShowsThatANameIsNotNew(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.loseBetweenChanges(a, b, c)
	want(t, "the past", a.bind(record.Filter{}, names.StartIfSure), names.PastUnsure)
	want(t, "the position's branch", a.claim().Branch, 0)
	want(t, "the past once it is claimed", a.bind(record.Filter{}, names.StartAsNew), names.PastUsed)
	want(t, "the start", a.claim().Seq, 0)
}

func TestForgettingTheLostNamesHoldsUntilTheNextLoss(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	k.loseBetweenChanges(a, b, c)
	unnamed := a.open(a.now())
	a.saved(a.ForgetLostConsumers(a.request(new(bell))))
	want(t, "the end of a stream with no name", unnamed.stream.Check(), "")
	for i := range 100 { // more marks than are kept
		a.saved(a.ForgetConsumer(strconv.Itoa(i), a.request(new(bell))))
	}
	k.epoch(partmap.Settle, set(a, b, c))
	k.settle(a, b, c)
	k.save(a, b, c)
	a.trim()
	k.recoverAll(a, b, c)
	a.wantStart("new", names.StartOrRefuse, 3)

	k.loseBetweenChanges(a, b, c)
	a.wantUnsure()
	a.wantStart("lost", names.StartAsLost, 4)
}
