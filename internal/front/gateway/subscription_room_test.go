package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestASmallGatewayTakesOnlyTheSubscriptionsThatItHasRoomFor(t *testing.T) {
	const limit, nameBytes = 4 << 20, 32 << 10
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	subscribeAll := func(c *conn) (count int) {
		for ; count <= limit/nameBytes; count++ {
			if reply := c.send(fmt.Sprint("SUBSCRIBE ", count, strings.Repeat("x", nameBytes))).next().String(); reply[0] == '-' {
				if !strings.HasPrefix(reply, "-ERR too many topics") {
					t.Fatalf("got %s", reply)
				}
				break
			}
		}
		return count
	}
	first := w.dial()
	if count := subscribeAll(first); count < limit/nameBytes*9/10 || count > limit/nameBytes {
		t.Fatalf("%d names of %d bytes were taken", count, nameBytes)
	}
	w.dial().says("HELLO 3", "…", "CLIENT TRACKING ON BCAST PREFIX "+strings.Repeat("p", 500), "-ERR the prefixes cannot be tracked…")
	w.clients.Go(func() { _ = first.Close() })
	w.pass(settleTime)
	if count := subscribeAll(w.dial()); count < limit/nameBytes*9/10 {
		t.Errorf("only %d were taken once the first subscriber had left", count)
	}
}

func TestASmallGatewayKeepsOnlyTheUnreadMessagesThatItHasRoomFor(t *testing.T) {
	const limit, messageBytes, subscribers = 4 << 20, 50 << 10, 8
	w := newWorld(t, gateway.Config{BufferBytes: limit})
	publisher := w.dial()
	for i := range subscribers {
		w.dial().says(fmt.Sprint("SUBSCRIBE news", i), "…")
	}
	heard := 0
	for i := range 3 * limit / messageBytes {
		if publisher.send(fmt.Sprint("PUBLISH news", i%subscribers, " ", strings.Repeat("x", messageBytes))).next().String() == ":1" {
			heard++
		}
	}
	if heard == 3*limit/messageBytes {
		t.Error("no subscriber was closed, though none reads")
	}
}
