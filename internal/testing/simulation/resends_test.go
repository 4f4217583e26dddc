package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/front/resp"
)

// keyIn returns a key of a partition.
func (c *cluster) keyIn(p int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("key:", i); int(c.latest.PartitionOf(resp.Slot([]byte(key)))) == p {
			return key
		}
	}
}

// playHalfDown gives a plot the active of two partitions, and a way to keep the first from serving.
func playHalfDown(t *testing.T, plot func(c *cluster, k *caller, down, live string, fail func())) {
	play(t, admin.Init{Nodes: 4, Partitions: 2, Copies: 2, MinCopies: 2}, func(c *cluster) {
		active, lost := c.servers[0], c.servers[1]
		c.place(0, active, lost)
		c.place(1, active, c.servers[2])
		plot(c, c.call(active), c.keyIn(0), c.keyIn(1), func() {
			kill(c, lost)
			kill(c, c.servers[3]) // with no majority, nothing replaces it
		})
	})
}

// go-redis sends a whole pipeline again if its first command gets TRYAGAIN or CLUSTERDOWN.
func TestNoWriteRunsBehindAReplyThatResendsIt(t *testing.T) {
	t.Run("the first command is refused before it runs", func(t *testing.T) {
		playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
			fail()
			c.expect(c.pass(3 * time.Second))
			k.send("GET "+down, "GET "+live, "INCR "+live, "GET "+live, "FLUSHALL").expect("-CLUSTERDOWN", "_", "-TRYAGAIN", "-TRYAGAIN", "-")
			k.send("GET "+down, "MULTI", "INCR "+live, "EXEC").expect("-CLUSTERDOWN", "+OK", "+QUEUED", "-TRYAGAIN")
			k.send("INCR "+live, "DEL "+live).expect(":1", ":1")
		})
	})
	t.Run("it fails after the write has run", func(t *testing.T) {
		playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
			fail()
			c.expect(c.pass(200 * ms))
			k.send("GET "+down, "INCR "+live, "DEL "+live).expect("-UNKNOWN", ":1", ":1")
		})
	})
	t.Run("the pipeline pauses at the end of the client's buffer", func(t *testing.T) {
		playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
			fail()
			c.expect(c.pass(3 * time.Second))
			get := "GET " + down
			k.send(get, "ECHO "+strings.Repeat("x", 32<<10-len(get+"\r\nECHO \r\n"))).expect("-CLUSTERDOWN", "$")
			c.expect(c.pass(50 * ms))
			k.send("INCR " + live).expect("-TRYAGAIN")
			k.send("INCR "+live, "DEL "+live).expect(":1", ":1")
		})
	})
}

// However late the rest of its pipeline comes, go-redis finds no reason in the first reply to send it again.
func TestGoRedisIsToldToResendOnlyWhatWasRefused(t *testing.T) {
	playHalfDown(t, func(c *cluster, k *caller, down, live string, fail func()) {
		ask := fmt.Sprintf("-ASK %d %s", resp.Slot([]byte(down)), c.servers[0].profile.Addr)
		k.send("CLIENT SETINFO LIB-NAME go-redis(,go1.27)").expect("+OK")
		fail()
		c.expect(c.pass(200 * ms))
		k.send("GET " + down).expect("-ASK") // which was held before it failed
		c.expect(c.pass(3 * time.Second))
		k.send("GET "+down, "INCR "+live).expect(ask, "-ASK")
		c.expect(c.pass(time.Second))
		k.send("INCR " + live).expect(":1")
		k.send("ASKING", "GET "+down, "ASKING", "INCR "+live).expect("+OK", "-CLUSTERDOWN", "+OK", "-TRYAGAIN")
		c.expect(c.pass(time.Second)) // for which that refusal lingers
		k.send("DEL " + live).expect(":1")
	})
}
