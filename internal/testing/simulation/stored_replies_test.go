package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/node"
)

func TestStoredRepliesStopGrowingAtTheMemoryLimit(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key := c.servers[0], c.keyIn(0)
		s.reconfigure(func(l *node.Limits) { l.MemoryLimit = 4 << 20 })
		defer s.reconfigure(func(*node.Limits) {})
		c.call(s).send("SETRANGE " + key + " 20000 x").expect(":")
		w, number := c.call(s).openID(0), 1
		for ; w.write(number, 1, "GET "+key).next().Parts[1].Text == "done"; number++ {
			if number == 2500 {
				c.violate("50 MB of replies are stored")
				return
			}
		}
		w.write(number, number, "DEL "+key).expect(answer(number, "done", ":1"))
		c.expect(c.pass(time.Second))
		w.write(number+1, number, "EXISTS "+key).expect(answer(number+1, "done", ":0"))
	})
}
