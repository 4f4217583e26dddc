package simulation

import (
	"slices"
	"testing"
)

func TestANumberedWriteThatChangesNothingMayHaveAnyReply(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		key := c.keyIn(0)
		w, gets := c.call(c.servers[0]).openID(0), slices.Repeat([]string{"GET " + key}, 350)
		w.write(1, 1, "SETRANGE "+key+" 100000 x").expect(answer(1, "done", ":"))
		reads := slices.Concat([]string{"MULTI", "SETNX " + key + " v"}, gets, []string{"EXEC"})
		if reply := w.write(2, 1, reads...).next(); len(reply.Parts) != 3 || len(reply.Parts[2].Text) < 33<<20 {
			c.violate("a transaction that only read got %.200s", reply)
		}
		w.write(2, 1, reads...).expect(answer(2, "done", "-UNAVAILABLE"))
		w.write(3, 1, slices.Concat([]string{"MULTI"}, gets, []string{"DEL " + key, "EXEC"})...).expect(answer(3, "done", "-ERR through a gateway"))
		w.send("EXISTS " + key).expect(":1")
	})
}
