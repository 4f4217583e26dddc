package simulation

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// The stamp in a cursor depends on the cluster's past, so this also tries those of the scans that began before.
func TestNoScanThatSpansARestartPassesTheGuard(t *testing.T) {
	const low, highShift, pastAllKeys = 512, 46, 1 << 45
	play(t, fourNodes, func(c *cluster) {
		c.writeSweptKeys()
		s := c.servers[0]
		begin := func() uint64 {
			cursor, err := strconv.ParseUint(c.call(s).send("SCAN 0 COUNT 1").next().Parts[0].Text, 10, 64)
			c.expect(err)
			return cursor
		}
		cursor := begin()
		c.operate(admin.Request{Op: admin.OpDrain, Node: c.servers[3].Name()})
		c.expect(c.pass(3 * time.Second))
		s.end(false)
		c.expect(c.pass(2 * time.Second))
		s.start()
		c.expect(c.settle())
		k := c.call(s)
		ends := func(cursor uint64) bool {
			return k.send("SCAN " + strconv.FormatUint(cursor, 10) + " COUNT 100000 MATCH none").next().Parts[0].Text == "0"
		}
		for back := range uint64(low) {
			stamp := uint64(uint16(cursor>>highShift*low + cursor%low - back))
			if ends(stamp/low<<highShift | pastAllKeys | stamp%low) {
				c.violate("a scan from before the restart ends with no second look at what has moved")
				return
			}
		}
		if fresh := begin(); !ends(fresh) || !ends(fresh>>highShift<<highShift|pastAllKeys|fresh%low) {
			c.violate("a scan from after the restart is repeated")
		}
		c.flush(c.inService())
	})
}
