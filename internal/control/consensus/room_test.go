package consensus

import (
	"fmt"
	"strings"
	"testing"
)

// largeName makes a change of the map that takes a twentieth of the reserve.
func largeName(i int) string { return fmt.Sprint(i, strings.Repeat("x", reserveBytes/20)) }

func TestVotersWithFullDisksGoOnInTheirReserve(t *testing.T) {
	a, n := convene(t, 3)
	for _, v := range n[1:] {
		v.Disk().Capacity = v.Disk().Used()
	}
	for i := range 12 {
		a.commit(n[1], largeName(i), everything)
	}
	for _, v := range n[1:] {
		a.restart(v)
	}
	a.wantEverywhere(largeName(11))
}

func TestRestartsDoNotLetTheFileOutgrowItsReserve(t *testing.T) {
	a, n := convene(t, 3)
	for i := range 30 {
		a.commit(a.leader(), largeName(i), everything)
		a.agree()
		if i%2 == 1 {
			a.restart(n[3])
			a.agree()
		}
	}
	if end := n[3].file.offset; end > reserveBytes/2 {
		t.Errorf("the file has grown to %d bytes", end)
	}
}
