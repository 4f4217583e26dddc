package simulation

import (
	"strconv"
	"testing"
)

func TestANumberedWriteThatChangesNothingMayHaveAnyReply(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		key := c.keyIn(0)
		w, get := c.call(c.servers[0]).openID(0), "GET "+key
		w.write(1, 1, "SETRANGE "+key+" "+strconv.Itoa(11<<20)+" x").expect(answer(1, "done", ":"))
		reads := []string{"MULTI", "SETNX " + key + " v", get, get, get, "EXEC"}
		if reply := w.write(2, 1, reads...).next(); len(reply.Parts) != 3 || len(reply.Parts[2].Text) < 33<<20 {
			c.violate("a transaction that only read got %.200s", reply)
		}
		w.write(2, 1, reads...).expect(answer(2, "done", "-UNAVAILABLE"))
		w.write(3, 1, "MULTI", get, get, get, "DEL "+key, "EXEC").expect(answer(3, "done", "-ERR through a gateway"))
		w.send("EXISTS " + key).expect(":1")
	})
}
