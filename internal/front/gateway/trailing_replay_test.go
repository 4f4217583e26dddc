package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/script"
)

// The next gateway has no scripts here, as after a flush.
func TestATransactionOutlivesACrashThatFollowsAFlushOfItsScript(t *testing.T) {
	const source = "return 1"
	queued := []string{"MULTI", "+OK", "EVALSHA " + script.Hash([]byte(source)) + " 0", "+QUEUED", "LPOP q", "+QUEUED"}
	begin := func(t *testing.T) *conn {
		w, _ := newSupervisedWorld(t)
		return w.dial().says("RPUSH q job", ":1", "SCRIPT LOAD return~1", "$…").says("LPOP {q}none", "_")
	}
	t.Run("once it has run", func(t *testing.T) {
		c := begin(t)
		other := c.w.keyApartFrom("q")
		c.w.Cut(c.w.front, c.w.active(other))
		c.send("GET "+other, queued[0], queued[2], queued[4], "EXEC") // the read holds the element back
		c.w.pass(50 * ms)
		c.crash().w.HealAll()
		c.expect("_", "+OK", "+QUEUED", "+QUEUED", `*[:1 $"job"]`).says("LLEN q", ":0")
	})
	t.Run("while it is open", func(t *testing.T) {
		begin(t).says(queued...).crash().says("EXEC", "-NOSCRIPT…", "LLEN q", ":1")
	})
}
