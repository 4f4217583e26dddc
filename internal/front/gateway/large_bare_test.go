package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// journal/bugs/a-bundle-outlasted-the-timeout.md
func TestSlowCommandsBehindABareOneEachHaveTheirTime(t *testing.T) {
	const commands = 20
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	c, far := w.dial().says(numbered("SADD {a}set", " %d", 6000), ":6000"), w.keyApartFrom("a")
	w.dawdleEach = 150 * ms
	slow := slices.Repeat([]string{"SRANDMEMBER {a}set"}, commands)
	c.send(append([]string{"MGET a " + far, "SINTERCARD 1 {a}set"}, slow...)...).expect("*[_ _]", ":6000")
	c.expect(slices.Repeat([]string{"$…"}, commands)...)
}

// manyKeys is enough for a command to be planned on another thread, and to be given several timeouts.
const manyKeys = 40_000

// journal/bugs/a-large-bare-command-never-ran.md
func TestALargeBareCommandMayOutlastTheTimeout(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	c := w.dial().says(numbered("MSET", " k%d v", manyKeys), "+OK")
	w.threadDelay = 700 * ms
	began := w.Now()
	if c.says(numbered("DEL", " k%d", manyKeys), fmt.Sprint(":", manyKeys)); w.Now()-began < gateway.DefaultTimeout {
		t.Error("it fitted in one timeout")
	}
}

func TestALargeBareCommandWaitsNoLongerForAnOutage(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	c := w.dial().says(numbered("MSET", " k%d v", manyKeys), "+OK")
	w.freezeNodes()
	w.takesAtMost(gateway.DefaultTimeout+time.Second/2+100*ms, func() { c.says(numbered("DEL", " k%d", manyKeys), "-UN…") })
}
