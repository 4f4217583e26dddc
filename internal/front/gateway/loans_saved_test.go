package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
)

func TestAHomeCommitsOnlyOnceItsLoanIsSaved(t *testing.T) {
	w := newLoanWorld(t)
	partition := resp.Slot([]byte("a")) * len(w.settle().Partitions) / partmap.Slots
	direct := w.dialFrom(w.clients, w.active("a").Name()+":7000")
	commits := func() int {
		var ties history.Ties
		must(0, blockfile.Decode([]byte(direct.send(fmt.Sprintf("BATON BACKUP %d TIES 0 0", partition)).next().Text), &ties))
		return len(ties.Records)
	}
	w.c.says(incrBoth("a", w.far), "*[:1 :1]")
	before := commits()
	w.lender.Disk().Stall(40 * ms)
	w.c.send(incrBoth("a", w.far))
	if w.pass(15 * ms); commits() != before {
		t.Error("it has logged the commit while the lender's disk stalls")
	}
	if w.c.expect("*[:2 :2]"); commits() != before+1 {
		t.Error("its log does not show the commit")
	}
}
