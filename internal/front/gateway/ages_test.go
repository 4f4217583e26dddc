package gateway_test

import (
	"testing"
	"time"
)

func TestATransactionGetsItsTurnThoughItsHomesClockIsAhead(t *testing.T) {
	const rivals = 3
	w := newLoanWorld(t)
	w.gain(w.lender, 4*time.Second)
	for range 100 { // so that it is the home
		w.c.send(incrBoth(w.far, "warm")).next()
	}
	begun := 0
	served := w.contend(rivals, func() string {
		begun++
		return incrBoth("a", "b")
	})
	w.await(func() bool { return begun > 2*rivals })
	before := begun
	w.c.send(inMulti("INCR "+w.far, "INCR a", "INCR b")...).expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:101 …")
	if passed := begun - before; passed > 3*rivals {
		t.Errorf("%d clients began %d transactions while it waited", rivals, passed)
	}
	served()
}
