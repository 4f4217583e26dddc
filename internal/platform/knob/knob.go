// Package knob holds the settings of a trial.
package knob

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func get(name string) time.Duration { d, _ := time.ParseDuration(os.Getenv(name) + "us"); return d }

// The least time between syncs, a node's rounds, and a gateway's sends.
var Sync, Round, Send, GRound = get("K_SYNC"), get("K_ROUND"), get("K_SEND"), get("K_GROUND")

// Nap sleeps in the kernel.
func Nap(d time.Duration) {
	if d > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}
