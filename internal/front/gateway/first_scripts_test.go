package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/gateway"
)

// journal/bugs/a-scripts-first-run-passed-for-an-outage.md
func TestAPipelineOfScriptsThatTheNodeLacksHasTimeForEach(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c, calls := w.dial().says("SET k 0", "+OK"), []string(nil)
	for i := range 40 {
		calls = append(calls, "EVALSHA "+c.send(fmt.Sprint("SCRIPT LOAD return~redis.call('incr',KEYS[1])+0*", i)).next().Text+" 1 k")
	}
	w.Slow(w.active("k"), w.front, 150*ms, 0)
	c.send(calls...)
	for i := range calls {
		c.expect(fmt.Sprint(":", i+1))
	}
}
