package system

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/host"
)

var pinned atomic.Int32

// StartWorker pins a worker of node n0, n1 or n2 to one of that node's two cores.
func StartWorker(node string) {
	if host.TradeOff("pin") {
		runtime.LockOSThread()
		n, _ := strconv.Atoi(node[1:])
		var set unix.CPUSet
		set.Set(n%3*2 + int(pinned.Add(1))%2)
		_ = unix.SchedSetaffinity(0, &set)
	}
}

// Short slices let a thread that wakes take the core from one that is running.
func init() {
	if host.TradeOff("slices") {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			id, _ := strconv.Atoi(t.Name())
			_ = unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(100 * time.Microsecond)}, 0)
		}
	}
}

var spins, offers = host.TradeOff("poll"), host.TradeOff("yield")

// beforeSleep polls for a while in place of sleeping, or offers a busy loop's core to others.
func (p *poller) beforeSleep(timeout time.Duration, start time.Time) (n int, err unix.Errno) {
	for spins && timeout != 0 && !p.quiet && n == 0 && err == 0 && time.Since(start) < 200*time.Microsecond {
		n, err = p.queue.wait(0)
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	if offers && timeout == 0 && start.Sub(p.offeredAt) > 200*time.Microsecond {
		p.offeredAt = start
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	return n, err
}
