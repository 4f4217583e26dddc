package workload

import (
	"fmt"
	"strings"

	"example.com/baton/internal/testing/check"
)

// bulkyBytes is more than a lender sends to a home that could go to the value instead.
const bulkyBytes = 70_000

// runBulky sends transactions that must change their home, which a fault may make a gateway send again meanwhile.
// Their keys are in no group, so it judges their replies itself.
func (c *client) runBulky() {
	defer c.hangUp()
	w, value := c.w, strings.Repeat("x", bulkyBytes)
	for n := 0; !w.stopping.Load(); n++ {
		conn := c.gatewayConn()
		cart, order := fmt.Sprint("cart:", w.config.Run, c.name, "-", n), fmt.Sprint("order:", w.config.Run, c.name, "-", n)
		count := "count:{" + order + "}"
		if conn.unrecorded("SET", cart, value, "PX", "10000") == "OK" {
			conn.write([][]string{{"MULTI"}, {"INCR", count}, {"RENAME", cart, order}, {"PUBLISH", "orders", order}, {"EXEC"}, {"PING"}})
			for range 4 {
				conn.read()
			}
			if reply, pong := conn.read(), conn.read(); conn.err == nil && (pong != "PONG" || !isRight(reply)) {
				w.record.Stuck(fmt.Sprintf("%s answered a transaction with a large value with %.100v, and then %.100v", conn.addr, reply, pong))
			}
			conn.unrecorded("DEL", count, order)
		}
		w.sleep(w.config.Pause)
	}
}

// isRight accepts one run, and any error but that with which a gateway hides a reply that is not RESP.
func isRight(reply any) bool {
	results, _ := reply.([]any)
	return len(results) == 3 && results[0] == int64(1) || check.Code(reply) != "" && !strings.Contains(fmt.Sprint(reply), "makes no sense")
}
