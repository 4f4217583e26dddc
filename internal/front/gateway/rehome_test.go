package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// A large value stays where it is, so the first home stores a private reply that names a better one.
// Links are reset at one moment after another, so that some sending gets that reply from the store.
func TestATransactionThatIsSentAgainWhileItChoosesItsHomeGetsItsReply(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: 10 * time.Second})
	c, large := w.dial(), strings.Repeat("x", 70_000)
	for i := range 60 {
		order := fmt.Sprint("order:", i)
		cart, home := fmt.Sprint("cart:", i), w.active(order)
		c.says("SET "+cart+" "+large, "+OK")
		c.send("MULTI", "INCR {"+order+"}count", "RENAME "+cart+" "+order, "PUBLISH orders new", "EXEC", "PING")
		w.pass(time.Duration(i) * 200 * time.Microsecond)
		home.Process().ResetConnections(1)
		c.expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:1 +OK :0]", "+PONG")
	}
}
