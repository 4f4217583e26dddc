//go:build interop

package system

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// A lease must run out while its holder's machine is suspended. A time namespace shows a process
// the clocks as they are after a suspend: CLOCK_BOOTTIME has moved on, and CLOCK_MONOTONIC has not.
// Making one needs root.
func TestTheClockRunsThroughASuspend(t *testing.T) {
	const beforeSuspend, suspend = "BATON_TEST_BEFORE_SUSPEND", time.Hour
	now := time.Duration(new(Host).Now())
	if before, woken := os.LookupEnv(beforeSuspend); woken {
		if passed := now - must(time.ParseDuration(before)); passed < suspend {
			t.Errorf("only %v passed during a suspend of %v", passed, suspend)
		}
		return
	}
	woken := exec.CommandContext(t.Context(), "unshare", "--time", "--boottime", strconv.Itoa(int(suspend.Seconds())), os.Args[0], "-test.run=^"+t.Name()+"$")
	woken.Env = append(os.Environ(), beforeSuspend+"="+now.String())
	if out, err := woken.CombinedOutput(); err != nil {
		t.Errorf("after a suspend: %v\n%s", err, out)
	}
}
