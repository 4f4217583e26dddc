package gateway_test

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestANodesTimeIsNotThatOfTheClientsLastJob(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dialer("a")().says("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", "*[+OK]")
	seconds := func() int { return must(strconv.Atoi(c.send("TIME").next().Parts[0].Text)) }
	before := seconds()
	if w.pass(3 * time.Second); seconds()-before < 3 {
		t.Errorf("TIME has gone on by %d s in 3", seconds()-before)
	}
}
