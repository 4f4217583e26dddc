package gateway_test

import (
	"testing"

	"example.com/baton/internal/front/gateway"
)

func TestAReplyWaitsForInvalidationsOnlyUntilItIsDue(t *testing.T) {
	const timeout = 200 * ms
	w := newWorld(t, gateway.Config{Timeout: timeout})
	writer := w.dial().says("SET k 0", "+OK")
	w.dial().tracks("").says("GET k", `$"0"`)
	w.Slow(w.front, w.active("k"), timeout-30*ms, 0)
	w.takesAtMost(timeout+10*ms, func() { writer.says("SET k 1 NX", "_") })
}
