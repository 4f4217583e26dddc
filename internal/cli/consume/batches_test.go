package consume

import (
	"strconv"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func TestTwoReadersCanShareAConnection(t *testing.T) {
	r := newReader(t)
	r.write("a")
	cursors, rejoins := []string{"0", "0"}, 0
	for i, got := 0, ""; !strings.Contains(got, " a") || i < 10; i++ {
		cursor, lines, err := r.call("n " + cursors[i%2] + " BLOCK 20")
		if rejoins += strings.Count(lines, "rejoin"); err != nil || rejoins > 1 {
			t.Fatalf("after %d calls: %d rejoins and %v", i, rejoins, err)
		}
		cursors[i%2], got = cursor, got+lines
	}
}

func TestAHugeTransactionComesInPartsAndIsCommittedWhole(t *testing.T) {
	const count = 12 // MiB
	r := newReader(t)
	var transaction []changes.Change
	for i := range count {
		transaction = append(transaction, changestest.Put(strconv.Itoa(i), strings.Repeat("v", 1<<20)))
	}
	r.cluster.Write(0, transaction...)
	r.expect("", "0 1 2 3 4 5 6 7")
	r.expect("COUNT 0", "")
	r.service.Close()
	r.startGateway()
	r.expect("", "rejoin 0 1 2 3 4 5 6 7 8 9 10 11")
}
