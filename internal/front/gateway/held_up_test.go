package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestACountThatWaitsForALoanShutsNobodyOut(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.pass(time.Second)
	w.dial().blocks("DBSIZE")
	w.takesAtMost(150*ms, func() { w.dial().says("INCR {a}free", ":2") })
}

func TestAReadOfALentKeyDoesNotKeepOthersFromGettingAnID(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.restartGateway("n8:7000")
	c := w.dial().says("GET {a}free", `$"1"`)
	w.dial().blocks("GET {a}0")
	w.takesAtMost(200*ms, func() { c.says("INCR {a}free", ":2") })
}

func TestACountBehindALongScriptLeavesNoWriteInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.dialer("a")().runLongScript(3 * time.Second)
	w.dial().blocks("DBSIZE")
	c.says("INCR a", "-UNAVAILABLE…")
}
