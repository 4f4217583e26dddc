package testcluster

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// AwaitStopped waits until a process that was sent SIGSTOP can do nothing more. The signal goes to one thread,
// and the others run on until that has a core and is out of its system call. It waits only on Linux, and for 5 s at most.
func AwaitStopped(pid int) {
	runs := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	}
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		if threads, _ := procfs.AllThreads(pid); !slices.ContainsFunc(threads, runs) {
			return
		}
	}
}
