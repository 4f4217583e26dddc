package ledger

import "testing"

// journal/bugs/waiters-left-their-convoy.md
func TestATransactionThatHasWaitedAtItsGatewayJoinsTheConvoy(t *testing.T) {
	var as Accounts
	for i, own := range []uint64{5000, 9000, 1000, 7000} {
		if got := as.Convoy(own, 1); got != 5000+uint64(i) {
			t.Errorf("member %d has the age %d", i, got)
		}
	}
	if as.CloseConvoy(5002); as.Convoy(1000, 2) != 1000 {
		t.Error("the first after its turn has not kept its age")
	}
}
