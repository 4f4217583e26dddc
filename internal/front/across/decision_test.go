package across

import (
	"errors"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestOnlyThePartitionsThatChangeCountTowardsTheLimit(t *testing.T) {
	d := record.Debt{Shares: make([]record.Share, 4*maxChanged)}
	for i := range maxChanged - 1 {
		d.Shares[i].Changes = []byte{1}
	}
	if err := checkDebt(&d); err != nil {
		t.Errorf("at the limit: %v", err)
	}
	if d.Shares[maxChanged].Changes = []byte{1}; !errors.Is(checkDebt(&d), errTooWide) {
		t.Error("one past the limit is not refused")
	}
}
