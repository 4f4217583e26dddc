//go:build interop

package system

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// A container with a time namespace of its own has another uptime, which would pass for a long stop.
func TestUptimeMeasuresAStopOnlyWithinATimeNamespace(t *testing.T) {
	const child = "BATON_TEST_PRINT_UPTIME"
	before := new(Host).Uptime()
	if os.Getenv(child) != "" {
		fmt.Printf("%q %d\n", before.Origin, before.Ms)
		return
	}
	for shift, want := range map[string]bool{"0": true, "3600": false} {
		next := exec.CommandContext(t.Context(), "unshare", "--time", "--boottime", shift, os.Args[0], "-test.run=^"+t.Name()+"$")
		next.Env = append(os.Environ(), child+"=1")
		var after host.Uptime
		must(fmt.Sscanf(string(must(next.Output())), "%q %d", &after.Origin, &after.Ms))
		if _, known := after.Since(before); known != want {
			t.Errorf("with a shift of %s s, from %v to %v is known: %v", shift, before, after, known)
		}
	}
}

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
