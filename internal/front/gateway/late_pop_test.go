package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

// A pop that has been sent waits out any outage. So none is sent on the word of an answer from before the outage.
func TestAPopThatWasNeverCalledDoesNotWaitOutAnOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	active := w.active("q")
	w.dial().says("DEL q", ":0") // which opens the gateway's id
	ahead := w.dialer("q")().blocks("ONCE.WAIT 1 " + fmt.Sprint(resp.Slot([]byte("q"))*partitions/partmap.Slots) + " 0 list q")
	defer ahead.Close()
	w.dialer("q")().says("RPUSH q 1", ":1")
	c, began := w.dial().blocks("BLPOP q 0.1"), w.Now() // it finds an element, which is kept for the other
	w.Cut(w.front, active)
	if c.expect("-UNAVAILABLE…"); w.Now()-began > gateway.DefaultTimeout+200*ms {
		t.Errorf("it took %v", w.Now()-began)
	}
}
